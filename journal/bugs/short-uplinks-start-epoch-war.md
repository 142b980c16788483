# Two sources with short uplinks take the lead from each other without end (open)

**Found** by an independent check of sources. `tests/cases/sources/short-uplinks-start-epoch-war.py` shows it, with no fault: the first of four feeds lost 802 of 1,440 frames, and its lead was taken 18 times.
One source alone loses none of it. 0.3.0 lost 829.

**Cause.** Not traced. By reading, `LeaderWatch::reason_to_lead` asks neither whether the feed gave way on purpose, nor whether this source has room for it. No mend was tried.
