# A source that froze on air charged every site the break

**Found by** `Record.BillsEachMatchAndNoBreakWhileTheSourcesAreAway`, in seeds 31 and 74.

**Showed.** Both sources froze in a match and thawed two turns later. The report of the break had 12 s unrecorded for sites that lacked nothing in it.

**Cause.** The encoder does not stop when the source does, so a freeze was recorded as time on air, however long it was and whatever the plan said.

**Fix.** It is time on air until the plan's first break. The rest is told as for a source that was down.

**Test.** `OwnEntriesTest.ASourceThatIsFrozenOnAirStaysSoOnlyUntilTheMatchEnds`, and seed 31 in that test.
