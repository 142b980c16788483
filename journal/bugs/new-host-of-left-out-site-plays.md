# A host that joined a left-out site got the feed that the site had lost

- **Found by** an independent check of the wording `X but Y`. Before that wording both hosts played.
- **How it showed.** `withdraw cup paris` crossed `grant cup '*'`. `site paris paris-1 paris-2` then let paris-2 play, though the listing said `* but paris`.
- **Cause.** Left-out names were taken for edges only.
- **Fix.** In a grant to all, a left-out site stands for its present hosts.
- **Tests.** `CutDownGrant.LeavesOutTheHostsThatJoinALeftOutSiteLater`, and `tests/cases/plans/new-host-of-left-out-site-plays.py`.
- **Cost.** None.
- **Left.** If an edge bears its site's name, the wording cannot say which was meant. It is taken for the edge, as [crossed-twin-darkens-its-site](../../tests/cases/decisions/crossed-twin-darkens-its-site.py) needs.
- **The fix was not whole**, as a reading of it found. A host with an output that lags, in a plan with matches, gets a grant to all a second time, for longer. That still went by the names alone, and so reached the new host.
  Both now use one list. `CutDownGrant.LeavesOutSuchAHostWhoseOutputLags` shows it.
- **Its case is deleted.** It needs a change that is confirmed on the minority side of a split, which [the log of decisions](../log.md) refuses.
