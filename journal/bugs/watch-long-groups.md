# The watch page stays dark with groups of over 12 s

**Found** by an independent check, whose report follows. **No fix has been tried.** `tests/cases/viewers/watch-long-groups.py` shows it, as an expected failure.

Also before, in another form.
Promise: docs/viewers.md asks only for closed groups for `watch`, and allows for groups over 12 s in HLS.
Shows: H.264 with closed groups of 15 s, no fault. The watch page in Chromium shows no pictures: none at all in 20 and 31 s (2 runs), and one burst and then none when opened early (1 run). Before the change it also failed (3 of 3), decoding only in short bursts.
Cause: not traced. Segments are cut at 12 s with no keyframe. Since the change, web/watch/in-step.js (#allowForRefresh) also takes any such segment for intra refresh, and marks its first part independent.
How often: 3 of 3. With groups of 8.3 s (control) it passes, 2 of 2. Load average was about 55 on the machine.

**Cause, traced.** After 12 s without a keyframe, the source cuts a segment every 0.9 s (`Numbering::finish`). A keyframe that comes within such a
slot opens no segment: in the case the segments began at 12, 12.9, 13.8 and 14.7 s, and the keyframe was at 15 s. So after the first no part is
listed as independent, and hls.js gives up at each start.

**Not tried.** To let that keyframe open a segment. That changes the signed numbering, on which two sources must agree.

**Mended.** That keyframe now opens a segment, and the page had three more faults: see [tables-for-players](../tables-for-players.md#groups-of-over-12-s).
