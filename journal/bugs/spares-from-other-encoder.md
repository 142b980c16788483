# Two encoders that started together were spliced between keyframes

**Found** by an independent check of the sources. With two ffmpeg encoders started 0.1 s apart, a stall of the leader put a P-frame of the other encoder into its epoch, with no gap.

**Cause.** The tables before the first picture are a frame of their own, and the same bytes from any ffmpeg. That frame was the leader's first landmark, and the standby counted on from it.

**Fix.** A frame of tables and padding alone is no landmark. Asking for a picture would have ended spares for feeds of sound alone.

**Test.** `Landmarks.TheTablesThatOpenAStreamAreNone` holds the rule, and `tests/cases/sources/spares-from-other-encoder.py` the whole.

**Cost.** A standby finds its place one beacon later when the encoder starts.

**Left.** By reading, a table of several packets passes for content.
