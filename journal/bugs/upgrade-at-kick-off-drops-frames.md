# An upgrade at kick-off dropped frames

Found by an independent check of upgrades.

**Showed.** Eight upgrades in a feed's first second lost 16 to 19 pictures, logged as `still joining`.

**Cause.** Frames counted as in hand only while the edge was playing. By the same mistake, an output with a late offset lost its last
frames if the edge had stalled.

**Fix.** Held frames count as soon as the clock lets them play, and each shift plays up to the bookmark.

**Tests.** The three tests `PlayoutTest.AnUpgrade*`, and the script of this name.

**Cost.** An edge that is about to resume may now wait, or refuse, as one that plays does.
