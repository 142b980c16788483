# watch-open-groups (open)

**Found** by an independent check of the clients. With open groups the page stayed black for 21 s and more; with intra refresh, for good.

**Cause.** By reading: the B-frames after a keyframe that is no IDR refer to the group before, and Chromium's decoder fails on them.

**No fix has been tried.** `cases/watch-open-groups.py` shows it, as an expected failure.
