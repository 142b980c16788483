# A long freeze that began during a stall was blamed on that stall's cause

**Found by** an independent check of a recent change.

**Showed.** The source paused for 3 s and the edge then froze for 14 s. 413 frames were put down to the source, which had cost the twin 57.

**Cause.** So that a short stall of the host would not take the blame for a cut, no freeze counted once an outage had begun.

**Fix.** The frames that were due during a freeze of over a second get that cause, and those around it keep theirs.

**Test.** `PlayoutTest.ALongFreezeThatBeginsInACutTakesTheBlameForItsOwnFrames`.
