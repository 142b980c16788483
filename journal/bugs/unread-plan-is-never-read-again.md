# unread-plan-is-never-read-again

**Found** by an independent check of leads from a reading of the code, on real processes.

**How it showed.** Two applied plans move the relay and then the source to other ports. Later the source restarts, and may not read the files of its
state folder for the first 3 s. They are whole, and readable from then on. A source that exits instead is started again. Right outcome: an applied
plan lasts, so the sites play again within 30 s. With the argument `control`, the files can always be read.

**Cause.** Any failure to read `applied` counted as no plan, with no log line, and the next save replaced the file.

**Fix.** A missing, a damaged and an unreadable file are now three cases. The last is logged, is not replaced, and is read again each second, as is
one on a disk that does not answer. Once it is read the host reloads, and starts afresh if the plan needs that. A part from the set ends the wait,
since it outranks what is stored.

`PlanFollowerTest.AStoredPlanThatCannotBeReadAtFirstIsTakenUpLater` and `tests/cases/leads/unread-plan-is-never-read-again.py` show it.
