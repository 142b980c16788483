# After a slate, a multiplex was cut by the wrong program

**Found by** the random worlds: `splits --any-options` 61200039, with one edge in each region.

**Showed.** The last 2,632 bytes of a frame played as a whole one.

**Cause.** A new sender is cut by the last one's video until its tables come. The last one was the slate, so the first picture of any program began a frame.

**Fix.** The framer remembers a multiplex's program across a slate.

**Test.** `scenarios/pictures/multiplex-after-a-slate.toml`, which showed it before the fix.

**Cost.** That part of a frame is skipped and logged.
