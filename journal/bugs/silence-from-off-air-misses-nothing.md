# silence-from-off-air-misses-nothing (open)

**Found** by an independent check of the record's fixes, which caused it. The only source is killed 8 s before a match and is back 18 s into it. A site lacks 540 frames, and the report says 0 missed.

**Cause.** A silence that begins off air marks the input as stopped, and `GapTimer` keeps that mark after kick-off. The same change stopped charging sites for a source that is switched off between matches.

**No fix has been tried.** `cases/silence-from-off-air-misses-nothing.py` shows it, as an expected failure.
