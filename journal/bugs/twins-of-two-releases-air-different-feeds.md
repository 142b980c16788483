# A right from the kick-off on parted twins of two releases

**Found by** an independent check of upgrades.

**Showed.** About 1,270 of 1,900 RTP numbers bore different datagrams. It was a regression of unreleased mends.

**Cause.** At first the new twin began the turn 5 s late. With that mended, it still never saw the frame before its right, so it could not know that the first keyframe was the first, and lost 12 frames of the old feed too.

**Fix.** The switcher is shown the frames that a right bars. No output gets them. The script then had 0 of 1,946.

**Tests.** `upgrade/twins-of-two-releases-air-different-feeds`.

**Wrong guess.** The script passed as soon as the status named the twin, with 1,270 numbers still wrong. Only its figures showed that.
