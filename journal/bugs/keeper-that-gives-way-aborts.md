# A keeper that had given way aborted at the next command

- **Found by** an independent check of the log of decisions.
- **How it showed.** The source ended on air: `a voter never returns to a place that it has forgotten`.
- **Cause.** The log's position fell, and the voter was not told.
- **Fix.** Every change of the log goes through one hook. A voter whose log has gone back takes a new key, as after a restart. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `SmallSet.AKeeperThatGivesWayToAShorterBranchGoesOnWithANewKey`, and the case `keeper-that-gives-way-aborts`.
- **Cost.** None.
