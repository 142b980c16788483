# A change of plan in a source's outage changed the bill for the time before it

**Found by** an independent check of the operator's tools, in four forms. 0.3.0 has them all.

**Cause.** A source that came back described all of its absence by the present plan. The rule now is that a plan says nothing of the time before its date in the log.

| script in `billing` | showed | fix | test |
| --- | --- | --- | --- |
| `plan-in-outage-excuses-outage` | A match was postponed or dropped while its source was dead, and 17 s of outage became not owed | A match that was under way at the source's last word stays one until its end, or until the plan that took it away | `PlanInOutageTest` |
| `next-right-in-outage-erases-outage` | A dated right that began in the outage erased 16 s missed under the former right | The former right holds until the table's change | `OwedTest.ADatedRightInAnOutageLeavesTheFormerOneUntilItWasChanged` |
| `site-removed-in-outage-is-charged` | A site that had its right for 5 s was charged 33 s | A roll call has the table's age, as terms do | `TelemetryTest.AnEdgeThatAPlanDropsInAnOutageIsOwedNothingAfterThatPlan` |
| `replay-erases-match-without-source` | A match with no source throughout left the reports when it got new times | A former part stays if an entry says that all of it was due | `KnownMatches.AMatchThatHadNoSourceAtAllStaysWhenItIsReplayed` |

Each script failed before its fix and passes after it.

**Cost.** The log dates only the table's last change. After two changes in one outage, the former match or right is owed until the second, or until its own end.
A date that is mistyped into the outage itself stays in the reports as a former part.

**Left.** The source needs the former table, from its disk or from having run. And a match that both begins and gets new times in one outage is not recorded.
With two changes, the source could not tell it from a match that was postponed in time.

**Wrong guess.** We first gave the table's age to the terms of a retired edge. A restarted source writes none for it, and only its roll call ends that edge's right.
