# slow-leg-loses-restart (open)

**Found** by an independent check of the sources' fixes. With a second leg 2 s behind, an encoder's restart loses about 44 pictures, unlogged. It is older than those fixes.

**Cause.** Not traced.

**No fix has been tried.** `cases/slow-leg-loses-restart.py` shows it, as an expected failure.
