# A lagging standby replayed the match after its slate leg

**Found by** the random worlds: `takeover --any-options` 52100029, with one edge in each region.

**Showed.** 69 frames played twice in the shrunk world.

**Cause.** A source that leads on a slate leg forgets the feed's ledger, and edges forget their pictures at the cut.

**Fix.** It keeps that ledger aside, and signs no picture that aired once in the last 10 s. It goes on at a keyframe.

**Test.** `scenarios/pictures/lagging-match-after-a-slate.toml`, which showed it before the fix.

**Cost.** Sites are dark, with no slate, while those pictures pass. That world misses 66 frames, from 45. By reading, a muxer with other stamps is not caught.
