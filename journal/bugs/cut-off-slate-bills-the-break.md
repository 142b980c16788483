# A cut-off source's slate made the break unrecorded at every site

**Found** by an independent check of the last changes to the record, which caused it. Its report follows. `tests/cases/account/cut-off-slate-bills-the-break.py` shows it.

**Promise.** docs/operations.md: off air "is not time on air"; `unrecorded_seconds` is for a site that was down, cut off, or whose record is lost. REPORT-5.

**How it shows.** Two sources. One is cut off and keeps its input (a slate). The other ends the match and is off air, by the plan or by `lockstep off-air`.
When the cut heals, every site, though it never failed, has the break as unrecorded, in the report and on the wall: 24.0 s in the script; 0.0 s before the change, and with `control`.
The earlier program reads the very same record as 0.0 s, so it is the reader, and stored records change too.

**Cause.** src/core/telemetry/account.cpp, Accountant::Accountant: `off_air_ = uncovered(off_air_, disproved(off_air_, on_air_by_sources_))` (afe494e).
Any source's `on_air` overrules `off_air`, even that of a source which no edge followed. The edges' own "off air" stalls show which source they had.

**How often.** 3 of 3 (two by the plan, one by the command).

**Fix.** Where one source was off air and another on air, the edges decide: the time off air is overruled only if some edge played in it for more than 2 s. That is judged on the whole break, whatever span is asked for.

**Left.** If every site is dead for a whole match, and a cut-off source has that time as off air, it is excused.

**Test.** `AsRunTest.OfTwoSourcesThatDisagreeTheOneThatEdgesFollowedIsRightInAnySpan`.
