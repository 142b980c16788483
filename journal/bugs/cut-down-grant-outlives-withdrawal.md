# A part of a cut-down grant outlived the end of "every feed for everyone"

- **Found by** an independent check of the wording `X but Y`, which caused it.
- **How it showed.** `grant '*' '*'` crossed `withdraw clips paris`. A later `withdraw '*' '*'` said Done, and paris went on playing every other feed.
- **Cause.** The crossing left paris `* but clips` by name, and that withdrawal leaves what was granted by name.
- **Fix.** It also takes a cut-down `*` from the edges that the grant to all leaves out.
- **Tests.** `CutDownGrant.OfEveryFeedToAllIsWithdrawnWhole`, and `tests/cases/decisions/cut-down-grant-outlives-withdrawal.py`.
- **Cost.** An edge that had `*` by name as well, and lost one feed of it in the same crossing, loses the rest too.
- **Left**, by reading. If the crossing withdrawal was for a time only, what the edge holds of that feed before and after stays, and is listed.

## The second fix

- **Found by** a reading of the first. It guessed which grants were the rest of the one to everyone. So it left the timed ones, also after `withdraw cup '*'`, and took one that was given by name.
- **Fix.** Such a rest now says where it is from, as in `paris via *`, and lasts only while a grant of that feed to everyone does. The guess is gone, and its cost with it.
- **Tests.** `CutDownGrant.ToEveryoneIsWithdrawnWholeAlsoByACommandThatCrosses` and `ToEveryoneTakesNothingAlongThatWasGrantedByName` replace the one above, which built the old wording by hand.
- **Left.** A rest that was signed in the old wording, which no release has had, is a grant by name.

## The old wording

An independent check had the unreleased 97e32fb store such a rest, and upgraded. Paris then kept it after `withdraw '*' '*'`. No code is kept for that, since no other program can store it, by reading:
c2a63df, the last release, cuts no grant down and takes no name with a space, and today's marks every rest of a grant to everyone. An unmarked one is the rest of a grant by name, and must stay.

The check also noted that no successor of the first test had both kinds of rest in one table. `CutDownGrant.ToEveryoneIsWithdrawnWholeButFromOneWhoHoldsTheRestByName` has, and expects what that test did.
It reaches its table by crossing commands.
- **Its case is deleted.** It needs a change that is confirmed on the minority side of a split, which [the log of decisions](../log.md) refuses.
