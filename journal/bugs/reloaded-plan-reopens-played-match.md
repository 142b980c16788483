# reloaded-plan-reopens-played-match

**Found** by an independent check of the new schedule, on real processes.

**How it showed.** A tidied plan that came by `lockstep plan` and a reload reopened a played match.

**Cause.** The first fix covered only changes with edits, and a rights file has none.

A second covered only a log with keepers, and a set in which no command has run has none.

**Fix.** Servers add the facts of `keep_past` to a file's. `ControlTest.AFileThatDropsAPlayedMatchReopensNoOther` shows it.
