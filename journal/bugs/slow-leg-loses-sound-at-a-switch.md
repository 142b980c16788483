# A change to a slower leg skipped a frame's sound

**Found by** an independent check of the mend of [kept-rest-plays-as-a-frame](kept-rest-plays-as-a-frame.md), which caused it.

**Showed.** With a still picture and a second leg 300 ms slower, 3 of 8 changes of leg lost sound or tables, and logged a gap. Release 4bfc606f plays every byte.

**Cause.** We first thought that silence ends the frame after 250 ms. It did wait for the slower leg, but only 50 ms past that leg's lag, and a still's datagrams are further apart.

**Fix.** It waits for the lag and the usual 250 ms of silence. That adds nothing beyond 700 ms or the slack.

**Test.** `Framer.ASlowerLegBringsTheRestOfAFrameThatWaitedForAFullDatagram`, and `inputs/slow-leg-loses-sound-at-a-switch`.

**Cost.** With a slower leg, the last frame before an encoder stops has up to 200 ms less for repairs.
