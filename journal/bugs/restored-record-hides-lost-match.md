# A restored record hid a lost match

**Found** by an independent check, whose report follows. `tests/cases/account/restored-record-hides-lost-match.py` shows it.

After the manual's restore, `report --from --to` drops a lost part of a match: 0 missed, 0 s unrecorded, `sealed`, and no remark. Plain use and one lost disk.

**Promise.** docs/operations.md: `unrecorded_seconds` holds time when a site "was down ... or its record is lost"; "Remarks name ... any time that is
missing". docs/promises.md, `report`: it "accounts for the time on air". This is not `span-hides-absence-without-input`: the source was up, with input.

**How it shows.** A lone source is backed up off air (the natural time). A match follows. The disk is lost later, the backup is restored by the manual's
command, and the manual's own report command is run for the match. rome was dead for 10 s of 25: its decoder got 444 of 751 frames. The report says
played 298, missed 0, unrecorded 0.0 s, sealed, no remark. The 298 are only what the edge still held in memory; a match that lies further back is all
zeros (seen with `[matches]` and match rights: every site 0/0/0, no remark). Nothing tells the operator to add the edges' folders.
`--match` is right. The report with no span notices some of the hole, but lays it at the hole's start, and not where the match was.

Variants, each seen on real processes:
- Backup taken on air, within 10 s after a claim (a reload or apply that changes the table, a grant). The hole then "ends" at that claim: a span of 24 s
  showed oslo 14 s and rome 4 s played, 0 unrecorded, no remark. Even the report with no span gave a planned site that never came 11.7 s of about 72.
- A span that ends inside the hole, after a restore from an old disk (5 of 25 random runs).

**Cause** (by reading). src/core/telemetry/account.cpp:267-306, `expect_where_untold`: a hole in the sources' record is expected only if the last spell
before it `goes_on` (never so off air, line 301), and only up to the next entry of `led`, be that a claim of the same process 2 s later. The other net,
`between_runs` (line 523), needs played runs on both sides *inside the span*. `AsRun::remarks` (src/app/ops/as_run.cpp) names only holes that are
already unrecorded. So a span that no source's record covers at all gets neither a figure nor a remark, although the plan's matches, the edges' played
entries in the span, and the jump in frame numbers all show that the feed was on air.

**How often.** 2 of 2 with the script, and 3 of 3 in longer forms; control (backup after the match) passes. Load average about 70 on other cores.

**Fix.** Three things. A site's frame numbers on either side of the hole now count from outside the span too (`span-hides-absence-without-input`). A claim that a source made while its last entry of time on air was
unfinished no longer passes for a new leader's. And a remark names every time between two starts of the sources that none tells of, and a span that none reaches into.

**Cost.** A report over a night in which all nodes were stopped has such a remark too. The record cannot tell that from a loss.

**Left.** Where nothing shows when the feed was on air, the time is only named, and is in no column. That is so in the script itself: numbers say how many frames lie in the hole, and they are laid at its start. `--match` owes all of it.

**Tests.** `AsRunTest.ATimeThatNoStartOfASourceTellsOfIsNamedThoughNothingShowsThatItWasOwed` and `AsRunTest.ASourcesOwnLastClaimDoesNotEndTheTimeForWhichItsRecordIsLost`.
