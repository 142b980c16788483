# An outage of all hosts was not in the report

**Found** by an independent check, whose report follows. `tests/cases/account/all-hosts-down-not-in-report.py` shows it.

If all of a set's hosts go down together on air, the outage vanishes from the sealed report: 0 missed, 0 s unrecorded, and no remark. Also at c2a63df.

**Promise.** docs/operations.md: "The feed is owed while a source is on air or has died on air"; `unrecorded_seconds` holds time when a site "was down ... or its
record is lost, as are a killed host's last seconds"; "Remarks name ... any time that is missing". CHANGELOG: "The report accounts for every second on air".

**How it shows.** Source, relay and edges are killed on air and started 20 s later with their own disks; the encoder never stops. rome's decoder got 690 of 1,350 frames. The
report for the span says played 486, missed 0, unrecorded 0.0 s: 16.2 of 45 s. The report with no span is the same, also with every edge's folder named, and also
inside a planned match; only `--match` is right. If one edge stays up (control), the report has all 45 s.

Same line, with one fault only: the lone source dies on air and stays dead, and the report is run on its folder for a span that runs past its death. It
showed 11 of 50 s, 0 missed, 0 unrecorded, no remark (1 run; right once the edges' folders are named, but nothing says to name them).

**Cause** (by reading). src/core/telemetry/account.cpp:296-301, `expect_where_untold`: the time after an `on_air` spell that `goes_on` is expected only up to a later entry *of the
same timeline* (`told[spell.dating.timeline]`; `next == spans.end()` gives up). After everything restarts the source begins a new timeline, so there is none.
By that reading, a lone source that is down past the 15 minutes of holdover would hide a dead site in the same way; not tried.

**How often.** 5 of 5 (in one, 10 of the 30 s were shown); control passes.

**Fix.** If a source died with input and on air, and its timeline has no later entry, the feed is owed until the next entry of any other, by the dates.

**Cost.** A set that is stopped on air, with no `off-air` and no match, is owed until it is back, as it already was if one node stayed up. A date that is wrong at that restart makes the time wrong by as much.

**Left.** A lone source that never comes back has no next entry, so the time after its death is owed only by `--match`, or if the edges' records are named.

**Test.** `AsRunTest.TheTimeInWhichAllHostsAreDownIsOwedIfTheyDiedOnAir`.
