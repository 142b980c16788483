# A host's short freeze in a pause of the input was billed as missed frames

Found by CI, where both `RealWall` tests that compare the wall with the report failed on a machine that stalled. Release 4bfc606f has it too.

**Showed.** The encoder had stopped. An edge's own wall had 69 frames missed where the report had 3, and once the report had 31 where both walls had 6.
With the whole rig stopped for about 30 ms every 0.7 s, four runs of four failed, on the release and on main.

**Cause.** For 0.7 s after any freeze, `Playout::why_stalled` did not listen to the source's beacon. A stall for `no input at the source` became
`this host woke too late`, and the account counts frames for such a stall by the time that it lasted.

**Fix.** A fresh beacon that says that no frames were made is believed, freeze or not. After a long freeze the beacon is not fresh, so the host still takes the blame for that.

**Tests.** `PlayoutTest.NoShortFreezeTakesTheBlameForAPauseOfTheInput` fails without it. Under the same stops, `AThinLinesCountKeepsUpWithItsDecoder` then passed three runs of three.

**Cost.** None.

**Wrong guess.** We first suspected our own change to the cause of a frame that comes late, until the release failed in the same way.

## The browser's test of a region

`wall.region` failed in the same run, and every time. Its 500 simulated edges start at once, and with the packets of that commit one of them stalled for two
frames as it joined, eight seconds before the cut. The wall told that truly, and the test counted it as a second report of the cut. Over four seeds the edges logged
729 lines of `not received in time` while starting with the release, and 703 with main, so it was a new draw and no regression. The test now leaves out a stall
of under a second at one edge in the first five seconds, and counts every other error.

## Viewers

An independent check of connectors found the same cause a second way: the false stall made HLS answer 503 in a dropout, which ended ffmpeg (`stall-in-dropout-ends-hls-players`).
