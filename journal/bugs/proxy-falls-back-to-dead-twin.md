# After one lost input packet, the example proxy waits on a dead twin again

**Found** by an independent check of the fix for [twin-gap-skips-segment](twin-gap-skips-segment.md), which caused it. Players hung for 12 s and more.

**Cause.** A loss before the source gives both twins a gap, so every request fell to the patient pass, which began with the first twin even if that was dead.

**Fix.** A pass between the two takes any playlist, but still allows only 500 ms. A cut-off edge also refuses the first pass at once. The longest request is now 0.5 s.

**Test.** `Players.NginxPassesOverAnEdgeThatTakesRequestsAndAnswersNone`, in which both edges now have a gap. **Cost:** while the feed pauses, a request is made up to seven times.
