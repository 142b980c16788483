# added-twin-airs-other-match

**Found** by an independent check of the new schedule, on real processes.

**How it showed.** A host that a plan added to a site carried another of two overlapping matches than its twin.

**Cause.** Only the older host had a stored past, so the new one replayed the day from the present table. `4bfc606f` did not have this.

**Fix.** `keep_past` gives a new host the past of one that its site already had. `AddedTwin.*` in lab/schedule shows it.
