# slow-leg-repeats-opening

**Found** by an independent check of the sources' fixes. With a second leg 2 s behind, the fast one dies just after the encoder starts, and 65 pictures play twice.

**Cause.** The guard against repeats takes a step back into a stream's first 500 ms for a restart or a loop. It is older than that guard.

**Fix.** Only the very first picture of a run opens a loop. The merge also keeps a trail of the last 10 s of pictures (`core/input/trail.h`).
A leg that brings one which another leg brought first is behind, never takes over with it, and is lined up where the others ended. That
covers a slow leg that begins only after the fast one has died, which no guard on one stream can tell from a loop.

**The same mistake elsewhere.** The guard forgot all at a restart of the encoder, so a second sender that was still in the run before
played that again. It now remembers earlier runs too, but for their first pictures.

**A second bug that this uncovered.** Where a stream went back in mid-picture, the guard ended the open frame as a silence does, and a
picture that was filled up with an old tail passed as whole. It is now judged as at any other seam.

**A wrong guess.** Earlier runs were first remembered but for the picture after a step back. A loop of two clips, whose stamps leap forward to the
second, then lost every other clip.

**Tests.** `FarLegs.TheSlowOneGoesOnWhereTheFastOneDiedJustAfterItBegan`, `FarLegs.OrBeforeItBegan`, `GoingBack.ToJustAfterTheBeginningRepeatsNothing`,
`GoingBack.IntoTheRunBeforeARestartRepeatsNothing`, `HiddenLoss.AnOldTailThatFitsTheCountBreaksThePictureThatItEnds`. Each fails without the fix.

**Cost.** A clip of under 10 s that loops with its own stamps, and loses its first picture, was skipped for up to 10 s, until [loop-loses-first-picture](loop-loses-first-picture.md).

**Left.** A second sender on the same leg that begins with the stream's very first picture, within 10 s of it, looks like a loop and plays.

`tests/cases/inputs/slow-leg-repeats-opening.py` shows it.
