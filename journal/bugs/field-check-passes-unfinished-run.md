# field-check-passes-unfinished-run

**Found** while runs on separate machines were judged, and listed as a known issue. An independent reading of the checks named it again,
as a check that cannot fail.

**How it showed.** If every machine's record stopped early, `lockstep-lab field check` said that every promise was kept, and exited with 0.

**Cause.** Records that are copied midway are judged as far as they go, so that a long run can be watched. Only a figure among the extras told
of that. A run whose machines had all stopped looked the same.

**Fix.** Such records still get their tables and figures, and now the breach `unfinished` too. The cost is that a look midway exits with 1.

**Test.** `RecordsTest.RecordsCopiedMidwayAreJudgedAsFarAsAllGo`. It had been eased to allow any breach but `corrupt` at any edge.
It again allows the other edges only the gaps that its hosts have no log for.
