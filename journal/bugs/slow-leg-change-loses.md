# slow-leg-change-loses (open)

**Found** by an independent check of the sources' fixes, which caused it. A change to a leg 2 s behind loses 8 pictures that it delivered; they are logged. The same fixes ended repeats at such a change, which were worse.

**Cause.** Not traced.

**No fix has been tried.** `cases/slow-leg-change-loses.py` shows it, as an expected failure.
