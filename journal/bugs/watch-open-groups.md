# watch-open-groups

**Found** by an independent check of the clients. With open groups the page stayed black for 21 s and more; with intra refresh, for good.

**Cause.** By reading: the B-frames after a keyframe that is no IDR refer to the group before, and Chromium's decoder fails on them.

That was wrong. With B-pyramids, x264's first P-picture after such a keyframe tells the decoder to forget pictures from before it. A decoder that started at the
keyframe never had them, and Chromium runs FFmpeg so that this is fatal. `ffmpeg -err_detect explode` fails at 10 of 14 keyframes of one clip, even where no B-frame
leads. Each seek starts the decoder anew, and the page sought to get in step, so a lucky start was soon lost. After each failure it also waited 4 s.

**Fix.** After a failure of the decoder the page reopens in 300 ms, at each of the last three keyframes in turn. From then on it seeks only across gaps, and otherwise
catches up at up to eight times the speed.

**Test.** `viewers.Codecs` plays such a feed, but the old page also gets through its first half by luck. `tests/cases/viewers/watch-open-groups.py` passed 3 runs of 3.

**Left.** The start is still a matter of chance: 5 to 9 s in five runs with groups of 1 s, and as long after a gap. Removing those commands would mean rewriting slice headers
in the page, and was not tried. Intra refresh showed nothing at first, as `tests/cases/viewers/watch-open-groups.py refresh` found.

**Intra refresh.** hls.js finds no keyframe in it, and drops everything. To turn that check off was not enough: nothing was buffered, as Chromium starts only at a recovery point whose count of pictures is zero.
The page now also sets that count to zero, when the playlist's newest segment opens with no independent part. It tells hls.js that each segment's first part is independent, and catches up by speed.
Without that word to hls.js, one start in two took 7 s.
The picture is incomplete for one refresh period after each start. Only H.264 in Chromium was tried, and pictures were counted, not compared. The case shows it, and `viewers.RecoveryPoints` holds the rewriting.
