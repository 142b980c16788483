# An edge that starts on a flapping line never serves its playlist

**Found** by an independent check of the fix for [twin-restart-skips-segments](twin-restart-skips-segments.md), which caused it: 60 of 60 requests failed, with 77% of the frames played.

**Cause.** The edge waited for a playlist of three target durations, and each outage began it again.

**Fix.** It waits for that long in all, whatever it could list meanwhile.

**Test.** `Cataloguer.AnEdgeThatStartsOnALineThatKeepsFailingStillComesToHaveAPlaylist`. **Cost:** none beyond that of the first fix.
