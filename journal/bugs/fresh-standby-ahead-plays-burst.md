# A standby that was ahead and had just started played a second of pictures in one instant

- **Found by** the random worlds with `--input-dropouts --input-lag --recurring-content --new-routes`: in `splits` 5000042, over 1,400 frames left early at each edge.
- **Cause.** The feed had reached the standby's first pictures, so it went on from a twin. But no landmark had been found yet, so it had no measure of the feed's times and went by its own.
  Those were over a second earlier, and times may only rise, so every picture in between got the same one.
- **Fix.** Without a landmark, the twin gives the difference, which is then shed like any other.
- **Test.** `FreshAndAhead.PicturesKeepTheirPace`, which fails without the fix.
- **Cost.** None is known.
- **Left.** In the seven other worlds with early frames that were looked at, an edge moves to an epoch with earlier times, mostly as a split heals. It skips the difference, and plays the next frame at its
  signed deadline but within 14 ms of the last one. The checker counts that as early by up to a picture. Skipping one more frame in `Playout::why_barred` should mend it. [It did](split-end-hurries-a-picture.md).
