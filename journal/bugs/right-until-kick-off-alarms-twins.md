# A right that lasted until the kick-off made both twins say that they missed a cut

Found by an independent check of connectors.

**Showed.** With no fault, RTP numbers leapt by 66 to 279 at the cut, and both hosts showed the trouble.

**Cause.** A timed right lacks its last frames, so neither twin could tell that it had given out the last. Matches allowed for that, but a channel's first feed and a switch's feed did not.

**Fix.** Those turns are marked as breaking off too. The false alarm is gone. The twins still leap alike, over the time in which the site had no right.

**Tests.** `FirstFeed.ATimedRightThatEndsAtTheKickOffBreaksOffThere`. The script also forbids the leap.
