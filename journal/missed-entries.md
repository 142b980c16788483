# A source goes through the entries that it missed

**Problem.** A source that was down or cut off described all of that time by the newest table and one date. Four mends guessed the rest, and each left a case.
An independent check wrote four more scripts, which failed with 0.4.0: a match in no report, a first part that was lost, a match billed twice, and 18 s charged without a right.

**Choice.** The log has every entry, each with a date. The source takes them in turn, and records terms, matches, kick-offs and breaks as of each date (`telemetry/catch_up.cpp`).

| option | result |
| --- | --- |
| More guesses | Not tried. Each of the four had bred a case |
| Replay the whole log at every change, on the feed's thread (the check's trial) | The four scripts passed, and 22 of 23 older ones. The last began a new timeline from the disk's beacon, which is older than the record |
| **Keep what each entry replaced, and go back from the head** | Chosen. The work is on the collector's thread and grows with what was missed. It costs a copy of each replaced fact of the table and the controls, at every server. That was not measured |

- **A new timeline starts from the record's last entry.** So it waits for the record to be read, as does a set without a plan, whose edges only the record names.
  We did not hold back the live entries meanwhile: the account and the matches go by each entry's own date, in any order.
- **A date is only a label.** It counts within the time in which no leader was heard, or in which this one did not hear most keepers (`Lag`). The trial believed any date over 2 s old,
  so by reading one server with a slow date would have altered a watched past.
- **A renewal** wipes out the entries before it. If the source had them all, it keeps the former generation's. Otherwise that time is [unknown](unknown-time.md).
- **Records of 0.4.0** have only the age of the last table, so the account keeps the rules that read it. They do nothing to new records. The writer's guesses are gone.

**What the random test found** (`Record.GoesByEachPlanThatTheSourcesMissed`, simulated), after the scripts had all passed:

| wrong guess | showed | mend |
| --- | --- | --- |
| A log without keepers cannot go on without this source | 3 of 16 worlds ignored all changes in a cut | Any server may take a rights file then |
| A frozen source has its entries when it thaws | 21 s of a new match were not owed | Late entries give kick-offs too |
| The last word on a match is the newest | A cut-off leader's stale kick-off hid 22 s of a match | A later place in the log overrules it |
| A break excuses itself | Running edges were charged for what a cut-off source published in it, and dead ones were not | Breaks that only the log tells of cut gaps too |
| Every time on air after a break may overrule a leader | A thawed source's stale table then outlasted the breaks that it learned next: up to 23 s charged | Only what the last table did not foretell does |

**Found by reading**, and then shown by unit tests:

- If missed entries reached a leader in two lots, extra time in the first outlasted an `end` in the second. Each time that is worked out from the log now bears its source's place in the log, and a break from a later place overrules it.
- On a feed without matches, no entry marks the end of a timed `off-air`, so the rest of an outage was not owed. That end now counts as an `on-air` does.

**Stored records.** Twelve scripts ran with 0.4.0's program, and both programs read its records. Of 15 reports, 14 were equal in every figure and remark. The other was false: [84 frames for 231](unknown-time.md#lumps).
