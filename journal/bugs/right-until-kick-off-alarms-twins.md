# A right that lasted until the kick-off made both twins say that they missed a cut

Found by an independent check of connectors.

**Showed.** With no fault, RTP numbers leapt by 66 to 279 at the cut, and both hosts showed the trouble.

**Cause.** A timed right lacks its last frames, so neither twin could tell that it had given out the last. Matches allowed for that, but a channel's first feed and a switch's feed did not.

**Fix.** Twins compare their numbers, as for [a switch from a dead feed](switch-from-dead-feed-alarms-twins.md).

**What failed.** Marking those turns as breaking off, as a match's are, ended the false alarm. But both twins still leapt by 120, so we took it back.

**Tests.** That entry's, and the script.
