# upgrade-under-timed-right-parts-twins

**Found** by an independent check of the new schedule, on real processes.

**How it showed.** A twin that was upgraded from `4bfc606f` in a match leapt to other RTP numbers, if its timed right had begun under 5 s before the
kick-off.

**Cause.** The two releases date that turn differently, so the stored numbers were dropped.

**Fix.** A stored turn of the same feed that is up to 5 s earlier, and is not in the schedule, counts as the one that is on. A right that began after
the kick-off is not covered: that twin shows a trouble, and a switch joins them.
