# The report and the wall against the decoders

`lab/sim/record_test.cpp` runs whole nodes with their disks for three minutes of virtual time: one or two sources, two relays and three sites, one with twins. A seed kills, stops, freezes or cuts off up to
four nodes, and may add a dropout, a break between matches, a slate, and a right that ends. It then compares the decoders' counts with each source's report and with all records together,
each wall's counts with its report, and each wall's colour every second.

**What it allows.** A quarter of a second for each event, and one more. Frames within 2.2 s of a change of right or of air may count or not. If the encoder stops while no source can see it,
that time may count as missed: the first version called this a fault, but no node can know better. A source's first three seconds may be amber. Played frames must agree within two, unless a host of the
site was restarted.

**What it lacks.** Outputs, wrong dates, lost disks and thin lines. The record goes through its line format, but not through its files and seals.

**What it found**, in the first 345 seeds: `freeze-counted-twice`, `right-begins-in-a-freeze`, `match-begins-with-no-source`, `silence-outlasts-a-frozen-source`, `wall-folds-before-the-gap` and
`standby-misses-a-goodbye`, all in [bugs/](bugs).

Of 330 fresh seeds after those fixes, two failed. Seed 560 is `late-numbers-counted-again`. In seed 441 the wall has 1.8 s less unrecorded time than the report, for a site that is down when its right
ends; that is not traced. Of 150 more, seed 821 failed, and is not traced either: one twin is cut off across a break, and its site is charged 107 frames though its decoders lack none.
Both have since been traced: `wall-forgets-a-dead-leaders-time` and `twin-cut-off-across-a-break`.

## The faults of the log and the wall at `f0c82e3` that had no script

| fault | now | test |
| --- | --- | --- |
| three sources each got half the record | mended | `TelemetryTest.EveryOneOfThreeSourcesGetsTheWholeRecord` |
| a standby choked at 2,375 edges | mended | `TelemetryTest.AStandbyKeepsUpWithThousandsOfEdgesAndIsNeverCalledSilent` |
| ten lost AV1 pictures were logged as one | its stamps are read; no test counts an AV1 loss | `PictureStamp.TellsPicturesFromSoundAndDataThatShareTheirStreamId` |
| a frozen edge blamed the source | mended | `PlayoutTest.AFreezeSkipsFramesRatherThanPlayingThemLate`, `ALongFreezeThatBeginsInACutTakesTheBlameForItsOwnFrames` |
| an unlocked clock read as no input, or as a late waking | mended | `PlayoutTest.AStartingEdgeSaysThatItWaitsForItsClock`, `AFrameThatLockingLeftOverdueIsNotBlamedOnTheHost` |
| the host's own overflow blamed the network | `host_dropped` names the host; the gap still reads "not received in time" | `HostTroublesTest.DropsAreBlamedOnTheHost` |
| 0 missed for a killed site | mended | `TelemetryTest.AKilledEdgeIsBlamedForItsTimeDownAndAtMostOneReportMore` |
| wrong counts after a source's freeze; unlike the report's | held in part, and is mended | `Record.*`, `LiveAccount.GivesTheReportsFiguresHoweverOftenItFolds` |
| frozen counts for the sites that lose most | mended | `RealWall.AThinLinesCountKeepsUpWithItsDecoder` |
| amber for a stopped edge; green for a stopped server, or at start-up | held at a standby, and is mended | `Assessment.NothingThatIsStoppedOrStartingIsGreen`, `Record.*` |
| green with no PAT | mended | `InputLogTest.TheWallIsToldOfMissingTablesWithinASecondAndForTen`, `Assessment.ALossBeforeTheSourceNamesNoSite` |
| a site blamed for the encoder's loss | mended | `Assessment.ALossBeforeTheSourceNamesNoSite` |
| a relay blamed for a region's cut | mended | `Timeline.ARegionThatIsCutOffIsToldOnceWithItsLengthAndItsCost` |
| green for sites 33 ms apart | it says that it assumes even paths, and what uneven ones could do | `RealWall.UnevenPathsAreNeverCalledInStepWithoutTrustedClocks` |
| `off-air` in force unseen | held across a restart, and is mended | `ControlsTest.OffAirQuietsTheAlarmsAndLeavesTheFeedAlone`, `AForgottenOffAirEnds*` |
| the timeline dropped an outage that lasts | mended | `Timeline.SmallGapsPushOffNoOutageAndOneThatGoesOnComesFirst` |
| a restart emptied it without a word | it has a line for the start | `TelemetryTest.ASourcesTimelineSaysWhenItStarted` |
| a relay misstated its room | mended | `DoctorTest.ARelayHasRoomOnlyForEdgesThatWouldEachGetTheirShare`, `ProcessorLoadTest.*` |
| TR 101 290 counts | mended | `Health.*` |

## Matches and breaks by themselves

`Record.BillsEachMatchAndNoBreakWhileTheSourcesAreAway` has three matches, a site with the right to some of them, and every source killed, stopped or frozen for some or all of the second. It holds the report of
each match and each break to half a second of the decoders' counts. It found `freeze-on-air-bills-the-break` and `stamps-across-a-break-hide-loss`. Its first failures were its own: an encoder that restarted twice
made the same bytes twice.

Seeds 1001 to 1500 of the first test had two failures. Seed 1298 is `input-back-while-source-away`. **Seed 1256** has since been mended, as `red-at-kick-off`. The encoder starts 40 ms after its match, and for a tenth of a second the wall is red
with "no input". A source that is due back on air would need the same patience as one whose input has just stopped.

**Seed 33 of the second test** has since been mended, as `keyframe-wait-after-a-break-in-no-column`. Two restarted sources take 0.8 s to settle, the edges record that as a gap of no frames, and 19 frames go uncounted. That was the first guess.
