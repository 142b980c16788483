# Two sources took the lead from each other 100 times a second

**Found by.** An independent check of suspected bugs, on real processes.

**How it showed.** The leader lost its pictures while the standby was cut off for 2 s. After the heal no site got a picture.

**Cause.** The standby took over for its pictures, and the fenced leader took that for the smaller side of a split. Only one reason to take over had a guard against this.

**Fix.** No reason counts while the leader would take the lead back. See [the decision](../one-ranking.md).

**Test.** The script `suspects/sources-duel-over-lost-pictures`, and `Ranking` in `takeovers`.
