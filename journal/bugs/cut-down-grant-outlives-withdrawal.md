# A part of a cut-down grant outlived the end of "every feed for everyone"

- **Found by** an independent check of the wording `X but Y`, which caused it.
- **How it showed.** `grant '*' '*'` crossed `withdraw clips paris`. A later `withdraw '*' '*'` said Done, and paris went on playing every other feed.
- **Cause.** The crossing left paris `* but clips` by name, and that withdrawal leaves what was granted by name.
- **Fix.** It also takes a cut-down `*` from the edges that the grant to all leaves out.
- **Tests.** `CutDownGrant.OfEveryFeedToAllIsWithdrawnWhole`, and `cases/cut-down-grant-outlives-withdrawal.py`.
- **Cost.** An edge that had `*` by name as well, and lost one feed of it in the same crossing, loses the rest too.
- **Left**, by reading. If the crossing withdrawal was for a time only, what the edge holds of that feed before and after stays, and is listed.
