# Raw UDP joined one picture to another's tail

**Found by** the random worlds: `takeover --any-options` 31500063, and `splits --any-options` 52200095 with one edge in each region.

**Showed.** A picture played with 10,716 of its 16,168 bytes. In the second world, a tail played as a frame.

**Cause.** The first lost a multiple of 16 packets. That a picture fills the time of a skipped one counted only for evenly paced senders. In the second, a still's last packet after 400 ms of loss equalled the one before, and passed for a duplicate.

**Fix.** The first sign counts for any sender. A duplicate that comes over a picture's time later is a jump.

**Test.** `scenarios/pictures/two-pictures-joined.toml`, which showed it before the fix. Also `Framer.ALaterPicturesEqualTailIsNoDuplicate`.

**Cost.** An encoder that sends a picture slowly and leaves out the next can lose that frame, up to three times in ten minutes.
