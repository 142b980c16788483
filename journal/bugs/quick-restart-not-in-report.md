# An edge's quick restart was nowhere in the report

**Found by** an independent check of the operator's tools.

**Showed.** Four restarts of 0.23 s cost the decoder 59 frames, and left a spotless row.

**Cause.** Holes of up to 250 ms were taken for seams between estimates.

**Fix.** A seam in which the frames' numbers skip, with no gap near it, is unrecorded.

**Test.** `AsRunTest.FramesThatAQuickRestartLostAreUnrecordedHoweverFew`.

**Left.** The time from such a restart to the next keyframe is not counted as spoiled.
