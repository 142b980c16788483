# Feeds with no input starved a live one within a stated `downlink`

Found by an independent check of the core: beside three idle feeds, an edge with 25 Mbps missed 40% of an 8 Mbps feed.

**Cause.** Each feed claimed its beacon's rate, which is 10 Mbps before any input and the last rate after it. Claims on a stated `uplink` had the same mistake.

**Fix.** A feed claims nothing unless a source has said within 3 s that it has input. That outlasts a takeover. An idle feed still gets a part of what is left, so it starts at once.
The cost: a server seats children by the feeds that flow, so a line that is too short for all feeds shows that only when they begin.

**Test.** `FeedsTest.FeedsWithNoInputTakeNothingOfAStatedLineFromALiveOne`.

**Left.** A feed claims the assumed 10 Mbps until its input has shown its rate. If it has the higher `priority` on a line of less than that, a lesser feed loses about a second
of frames when it begins. The first form of the test showed that, and the test now starts the second feed at equal rank.
