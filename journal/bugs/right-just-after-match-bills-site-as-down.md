# A timed right that ended just after a match billed the site as down

**Found by** an independent check of rights.

**Showed.** 2.7 s were unrecorded, at a latency of 4 s, though nothing failed.

**Cause.** The edge still held the feed for the match's last frames, which was taken to mean that the timed right ended as a match does.

**Fix.** A period is owed up to the last frame that the right lets out.

**Test.** `Viewpoint.ATimedRightJustAfterAMatchIsOwedOnlyAsFarAsItIsLetOut`, and the script.
