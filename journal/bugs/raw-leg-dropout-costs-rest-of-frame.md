# One raw leg's dropout cost what the other leg had

**Found by** an independent check of connectors. The first mend of [kept-rest-plays-as-a-frame](kept-rest-plays-as-a-frame.md) caused it.

**Showed.** With two equal raw legs, 6 of 8 dropouts of half a second lost sound or another program's packets, and an HLS segment.

**Cause.** The merge holds the sound leg's datagrams while it waits for the silent leg to confirm them. The framer took that for the encoder's silence and ended the frame, whose rest was then skipped as late.

**Fix.** The framer is told of the merge's wait, as it was of a slow leg's lag.

**Test.** `TwoLegs.OfRawUdpKeepAFrameWholeWhileOneWaitsForTheOther`, which had 4 damaged frames before, and `inputs/raw-leg-dropout-costs-rest-of-frame`.

**Cost.** That frame is signed only when the wait ends, like those behind it.

**Wrong guess.** With one program, the test's stream never showed it.

**Simulated.** 60 fresh `mixed` worlds with any options missed the same 2,249 frames with and without it, and the same one had a wrong answer.
But the listed world `mixed` 211 is wrong again with it: 6 early, 72 false gaps and 20 unlogged. Its source restarts just after its encoder, and now leads from another frame. We did not trace it further.
