# restarted-lagging-standby-repeats (open)

**Found** by an independent check of the sources' fixes. A standby 4 s behind that starts after the leader's death plays 61 pictures twice.

**Cause.** With the leader's frames gone it has only the beacon's stamp, which `is_published` believes for 3 s.

**No fix has been tried.** `cases/restarted-lagging-standby-repeats.py` shows it, as an expected failure.
