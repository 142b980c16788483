# A slower date darkened the channel at a cut

**Found by** an independent check of the record. 0.3.0 has it too.

**Showed.** With the next feed's date 0.25 s behind, the channel was dark for 1.04 s, and logged nothing.

**Cause.** It saw only 200 ms ahead, so it could not tell that the keyframe was still to come.

**Fix.** It [looks as far ahead as it needs to](short-dropout-at-switch-darkens-channel.md). The pause is now the dates' difference.

**Tests.** The script of this name, and `Switcher.TheOldFeedPlaysUpToTheKeyframeOfOneWhoseDatesAreBehind`.

**Left.** If the dates differ by about the latency or more, the frames that would tell have not arrived.
