# A scrambled match without keyframe flags darkens a channel

Found by an independent check of connectors.

**Showed.** The channel was dark for 22 s of the match, which were billed as standby.

**Cause.** A channel cuts only at a keyframe, and takes such a feed only 30 s into its encoder's run.

**Fix.** A channel cuts at once to a scrambled frame whose signed marks show that the feed has had no keyframe. They show that for 12 s, and the source now says `lacks_keyframes` of such a feed from then on.

**Tests.** The script, now with no dark time, and `Switcher.AScrambledFeedThatHasFlaggedNoKeyframeIsCutToAtOnce`.

**Cost.** A scrambled feed that does flag keyframes is cut to in mid-group, if the cut comes before its source has seen the first.
