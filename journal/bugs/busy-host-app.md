# The program's tests blame it for a busy host

**Found** by CI, whose host took 16% of the processors' time. `ApplyTest.AddsAFeedAndASiteOnAir...` failed there, and its output was not kept. We then ran the tests of
app, hosts, http, upgrade, console, record, status and field on four processors that were stalled together, or each at times of its own.

| test | cause | now |
| --- | --- | --- |
| a feed and a site added on air | It allowed only gaps that say "this host woke too late". With two feeds a stall also gives "too much to write at once" | That is passed over if the witness saw a stall of 4 ms within 40 ms of it |
| | The plan gives the source a new key, and so a new epoch. A looped file is a slate, and a slate that loses a frame at a change of epoch waits for a keyframe | That wait is passed over if it follows straight on a frame that a witnessed stall cost, for under two groups |
| a match's availability | A file's reader that is held up for over 500 ms plays on from where it was. The match then has fewer than 360 frames, and the pause counts as the slate's | A shortfall of 500 ms or more is allowed for, if the witness saw a stall. Less is never allowed |
| | It took the stop of an edge to be on time | The limit moves by how late the test itself sent the signal |
| two more of `apply` | They read a node's log at once, though another thread writes it, and could read half a line | They wait for the line, and read whole lines |
| a server with no time to spare | A delay of the test, between the slow answer and the next call, gave the server a rest | The newcomer calls during the slow turn |
| a frame that waited for other writes | A stall of half its window of 300 ms could outweigh the work | The window is 3 s. The margin that it judges is still 100 ms |

The last three rows come from reading, and were not seen to fail. The product was not changed.

**Figures.** With a quarter or more of the time stalled, the first test failed 7 of 8 runs before, and none of 24 after. The test of availability failed 3 of 28 runs
under stalls and heavy load, and none of 24 under stalls after.

**Still as strict.** On an unstalled machine each of these breaks of the product failed its test in every run: a wait for a keyframe at every change of epoch (3 runs),
2% too few frames in the report (3), a server that ignores its load (1), and a frame called queued whatever held it up (4).

**Left as it is.** The wait for a keyframe is longer than it need be, as the edge holds the frames that join the two epochs. It needs a slate, a new key and a late frame at
that very moment, and the picture is spoiled until that keyframe anyway. With 64 nodes on four processors under two sets of stalls, `apply` said that the source did not answer
or could not write, and 13 tests failed. No test allows for that.

**Wrong guess.** The wait was first bounded by one group. A broken build showed that an edge does not cut in at the clip's first picture, so it can last for two.
