# discontinuity-count-falls (open)

**Found** by an independent check of the clock's fixes. After a restart of all nodes, HLS's discontinuity sequence fell from 8 to 2.

**Cause.** The beacon that a source keeps is not renewed for a discontinuity.

**No fix has been tried.** `cases/discontinuity-count-falls.py` shows it, as an expected failure.
