# A channel that started during a match was billed for its wait

**Found** by reading, beside [the mend for a channel with only viewers](viewers-billed-for-waiting-feed.md).

**Showed.** An edge whose first frames lay between a turn's time and its keyframe counted them as missed, though no site gave them out.

**Cause.** The switcher had not seen the turn begin, so it took every frame that it withheld for a loss.

**Fix.** Until a channel has carried anything, a frame only waits if its marks show that its segment opened before the turn. The same frames are played as before.

**Test.** `SiteChannel.ItsWaitForAFirstKeyframeIsNoLoss`, which was an expected failure.

**Cost,** by reading. With several keyframes to a segment, other sites may have cut at one that this edge missed. Up to one such short group is then standby, and not missed.

**Left.** Where groups are so long that segments are opened by time, or the feed has no segments yet, the wait is billed as before.
