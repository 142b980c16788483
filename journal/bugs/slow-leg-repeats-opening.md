# slow-leg-repeats-opening (open)

**Found** by an independent check of the sources' fixes. With a second leg 2 s behind, the fast one dies just after the encoder starts, and 65 pictures play twice.

**Cause.** The guard against repeats takes a step back into a stream's first 500 ms for a restart or a loop. It is older than that guard.

**No fix has been tried.** `cases/slow-leg-repeats-opening.py` shows it, as an expected failure.
