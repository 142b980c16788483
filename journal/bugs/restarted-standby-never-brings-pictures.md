# A restarted standby never replaced a leader without pictures

**Found by.** An independent check of suspected bugs, on real processes.

**How it showed.** Sites played 0 of 500 pictures, 35 s after its start.

**Cause.** It took over only from an encoder that it knew to be another, which only pictures can show.

**Fix.** It takes over once it has had pictures for 2 s and the leader none, or for 11 s if it knows that they share an encoder. See [the decision](../one-ranking.md).

**Test.** The script `suspects/restarted-standby-never-brings-pictures`, and `Ranking` in `takeovers`.
