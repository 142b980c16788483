# A source that started in a multiplex cut its first frames by the wrong program

**Found by** the random worlds: `takeover --any-options` 31500001.

**Showed.** The first frame began with the tail of a picture.

**Cause.** Until the tables come, frames are cut by the first video that is heard.

**Fix.** If a source that joins a running stream sees two videos, it skips and logs frames until the tables come, for a second at most. Doing so for every new sender lost the keyframe after a slate.

**Test.** `scenarios/pictures/restart-in-a-multiplex.toml`, which showed it before the fix.

**Cost.** Up to one interval of the tables, usually 100 ms, at such a start.
