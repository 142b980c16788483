# other-encoder-taken-for-same (open)

**Found** by an independent check of the sources' fixes, which caused it. A takeover by another encoder froze for 3 s, resumed between keyframes, and logged no gap.

**Cause.** One equal first packet passes for the same encoder.

**No fix has landed.** `cases/other-encoder-taken-for-same.py` shows it, as an expected failure.
