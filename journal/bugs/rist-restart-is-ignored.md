# A RIST sender that began its numbers and stamps again was ignored

**Found** by an independent check of [the fix for a slow path](rist-slow-path-spoils-feed.md), which caused it. We had written it down as a cost, and it was a bug: 330 of 420 pictures
were lost with no gap.

**Cause.** Any packet whose number and stamp were behind was taken for a copy.

**Fix.** Copies are known by their content, as [on RTP](rtp-copies-after-new-count.md). Another packet that is behind is late only while the flow or its copies still come.

**Test.** `Flow.FollowsASenderThatBeginsItsNumbersAndStampsAgain`.

**Cost.** Such a sender loses its first 200 ms if it starts again with no pause at all. One that also sends the same bytes again is a copy for a minute.
