# lead-returns-in-a-burst (open)

**Found** by an independent check of the sources' fixes, which caused the burst. When the lead returns to a source 2 s ahead, 61 pictures leave within 20 ms. Before those fixes, 60 were lost.

**Cause.** Not traced beyond the takeover's timing.

**No fix has landed.** `cases/lead-returns-in-a-burst.py` shows it, as an expected failure.
