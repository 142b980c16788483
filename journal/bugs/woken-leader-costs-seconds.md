# woken-leader-costs-seconds (open)

**Found** by an independent check of the sources' fixes, which caused it. When a paused leader wakes, a standby 2 s behind skips about 86 pictures, in 9 runs of 12.

**Cause.** Not traced beyond the takeover's timing.

**No fix has landed.** `cases/woken-leader-costs-seconds.py` shows it, as an expected failure.
