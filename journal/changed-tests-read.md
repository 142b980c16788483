# Changed tests, read by someone who changed none

This is an independent reading at `8126aebb`, and its verdicts are model-labelled. It asks whether the old test was wrong, whether the new one is as strict,
and what fault now passes. Verdicts come from reading unless they give a run. Each run was made once, on real processes of a working build based on `410ddf23`. No mend that is proposed here was tried.

## Less strict, in a way that matters

**`slow-date-hides-match-from-report` waits 10 s longer than its finder's script.** The old script was right: it passed with a right date, and docs/reports.md says that a wrong date changes no totals.
As found it still fails, and charges Rome 5 s of 10. With the longer wait it passes. So the hour's error is mended, but a report made 26 s after a match can still be short.
By the code, it then remarks that the match is not all recorded. The rest should be an expected failure and a known issue.

**`ProgramTest.AReloadChanges…` passes over `no word from the source` (`7c22913d`).** The old test was wrong, since a source that has stood still may rightly wait.
But that line is the very sign of [the bug](bugs/stalled-source-asks-nobody.md) that the commit mends, the bug needs a stall, and a stall of 8 ms on any processor excuses the line.
So the mend has no test that fails without it. It needs one in virtual time.

**Six scripts in tests/cases/clocks give the rebooted edge a right date.** Their limits are the same, and their world is easier.
The old ones demanded a lock by a guess, and [the argument](no-lock-by-a-guess.md) that this can play a frame off is sound. So the change is fair, but it is not as strict.

| script of `4bfc606f`, with wrong dates | now |
| --- | --- |
| `back-on-a-longer-route` | The rebooted edge never plays again. With a right date it is back in 3.8 s |
| `old-queue-hides-new-route` | Neither site plays again |
| `reboot-after-new-route-stays-dark` | The edge never plays again |
| the other three | Not run. Two were open then, and still are |

That cost is in the known issues, and `reboot-without-ntp-stays-dark` is its expected failure. The six no longer show that an edge with a wrong date stays in step or dark in their worlds.
Other scripts and tests in virtual time do so in theirs.

**lab/check/audit_gaps.cpp takes a `hole` for a gap.** The old check was not wrong to want a line, but it wanted numbers that no source can know. Silence still fails.
Two things pass now: a `hole` of the wrong size, since the size is not read, and a `hole` for frames that another edge played from the same single source, if any cut of the input overlaps it.
`was_lost_on_input` guards against the second, and `is_logged_hole` should too. No unit test of the checker covers either new allowance.

**`lossy-srt-path-is-billed-as-got`** has one commit, so no older form can be compared. It lets the row have three times the decoder's loss, and 5 frames more.
[Its journal](bugs/starved-srt-receiver-billed-as-played.md) had guessed 1.5 times, so we infer that the bound followed the result. It passes with 96 to 110 delivered frames billed as missed.
It is strict against billing too much, and `far-srt-path-bills-false-misses` keeps the other side open. It does not check that the worse path lost any frame.

## The old test was wrong

| change | as strict? | what passes now |
| --- | --- | --- |
| The rig stops all nodes at once | Yes | Nothing. Crashes are looked for first, and the last measured frame is 500 ms past |
| The doctor's freeze follows its first line | Yes | Nothing |
| The twins' source leads before its standby starts | Yes, for a takeover | A fault of two sources that start together, which it met only by chance |
| The judge takes `too much to write at once` | Nearly | Slow writes, but only at deadlines that each have a measured stall of 7 ms |
| The judge also looks 500 ms earlier | Nearly | A gap that follows an equally long stall by 500 ms. The rule holds whenever an edge has run dry, also in mid-feed |
| `ALargeFrameOnManyOutputs…` takes a median | For its purpose: sending everything directly still fails | A cost in only the first write, or in two of five. The 9 ms were first writes, and nothing shows that interrupts caused them |
| The first twin's stalls are counted before its restart (`1cb09760`) | As strict as was meant | As before, any late waking in the edge's own log excuses any hole in its leg |
| `SiteChannel` waits for the 503 (`16bb8e39`) | Nearly | A wrong answer for up to 30 s, where 0.3 s was seen |
| `AnEdgeThatReturnsFromACut…` waits for the 503 (`16bb8e39`) | No | One of the two threads answering 200 for good. It should wait for many 503s in a row |
| `play_and_check` for the keepers (`16bb8e39`) | Yes | Nothing |
| The checker allows one more logged number for a frame's late rest | Stricter on the whole | Little. It needs a short frame and a hold-up of 700 ms, and a rest that plays now fails |

## What still stands of the earlier list

An earlier reading listed what became weaker between `e880e01e` and `4bfc606f`. These are its numbers.

| state | items |
| --- | --- |
| Mended | T1, the deaf SRT receiver's verdict. T4 and T19, restored before the release. T7, the late rest. T15, records copied midway. K3, expected failures that could not fail. K4, scripts with an argument, though CI does not run them. K10, the vote with three ballots |
| The test is as eased, but open.txt runs the full case and names its breach | T2, `mixed` 900283. T3 and K6, `feeds` 1 and 8. T8, the sagging source. T18, the small bucket |
| Fair as it was | T16, cases that the log of decisions made impossible |
| Partly | T6: two of three scripts stay deleted. T9: seed 1 of the plan on a full uplink passes and is run, but `new-plan` keeps its later time. K7: a looped slate's order and pace are checked, but a gap beside a slate is not counted. K9: a field run that ends early fails, but 46 known issues have no case in CI |
| Stands: tests | T5, 180 pictures lost for 155. T17, `down_by_dates_seconds` passes for an outage. T20, fewer hosts and turns, and retries |
| Stands: checkers | T10, T12 and K8, lagging inputs. T11, a feed that is crowded out. T13, judging by an edge's own outputs. T14, a channel's 2 s after an absence |
| Stands: CI | K1 and K2: steady.txt has 90 scripts of 863, none of clocks and one of sources. K5: the audit is only linted |

## The mends of bills, commands and status

This is an independent check by a model, of the tests that changed between `fcc50b3c` and `17baefb3` in those subjects. It read the diff as well as the authors' lists.
Verdicts come from reading. No limit, timing or seed was eased, and every test that stopped being an expected failure is now run as an ordinary one.

| change | as strict? | what passes now |
| --- | --- | --- |
| `Switcher.ATwinThatMissedACut…` demands that a switch to the same feed moves no number | Rightly replaced | Twins that cannot hear each other stay apart, which is the rule's stated cost. The random day lost its excuse for a renewal |
| `Offset.AnEarlyOutput…` expects three dropped frames for one | Stricter | Its two matches of the log's text need not be in one line |
| `OldDiskAndOldEdge` lets Rome join before Oslo is cut off | Rightly replaced | Nothing. The old steps now end as unknown, and a new test holds them to that. Both tests demand a refusal and the recovery |
| `SmallSet.NotEvenTheAdmittingKey…`, `HalvesThatNeverMet` | Rightly replaced | Nothing. They demand a refusal where the removed mode was done |
| `RandomKeepers` loses an exclusion | Stricter | Nothing. Its draws are the same |
| Six scripts admit their spare after the first command, or renew the log | Yes, for what they judge | They no longer show that a first command works without a spare. That was removed on purpose |
| `restored-desk-misses-operator` takes a refusal by `keys revoke` | Stricter | Nothing. It also demands that the plan stops her |
| `LogClientTest.DISABLED_ACallThatIsGivenUp…` moved to `api`, with `after` | For callers that send `after` | A call without it still lands late. docs/limits.md argues that, but no expected failure shows it |
| `SeenPlans.*`, `SentPlanTest` | Stricter | Nothing. An unedited old copy is refused, and a random test checks that no change is undone |
| `RemoteLatency` waits 0 s for the effect | Yes | Nothing, since virtual time stands meanwhile. No unit test covers the wait itself |
| `ASlateOrOnlyInputThatIsNoLongerAllowed…` | Rightly replaced | Nothing. It has one feed, so only the script shows that the rest of the plan holds |
| `ASiteThatNeverCame…` reads its bound once the plan lists the site again | Yes | Nothing |
| `StatusJson.SaysWhether…` resets the whole row | Yes | Nothing. The old row could not occur |
| web/test/orders.js and site-page.js | Yes | Nothing |
| Two tests of `OwnEntriesTest` add a source's entry before their old assertions | Stricter | Nothing. They first demand that the edge's record alone gives that time as unknown |
| `PlanInOutageTest` checks the former part's last end in each row | Nearly | It no longer counts the entries, nor checks that the new times are the last word. `Record.GoesByEachPlan…` checks the reports that follow from them. The old row `EndedEarly` has another answer, since no change alters the past |
| `RandomOutputs` sums missed and unknown | Stricter | Nothing. Missed frames must be exactly those that were not sent |
| `slow-date-hides-match-from-report` adds unknown time to Rome's | As the rule allows | A report that called all of Rome's time unknown. `Account.ThePartOfAMatch…` holds the split |
| `removed-venue-loses-its-seal`, `srt-fec-only-billed-as-played`, `description-holds` | Stricter | Nothing |
| `upgrade-from-last-release-ends-drain` is deleted | Rightly | It showed a fault of 0.3.0's program |

Trying other inputs on real processes found three wrong answers that no test had met. Each is mended, with a test.

| found | cause | mend |
| --- | --- | --- |
| An upgrade said that it had taken over, and darkened a feed on air | 0.4.0 had stored a plan that gave a second feed its port. The new program left out both | The new program refuses that upgrade |
| After a source's upgrade, a feed with no input and no edge stayed `starting`, with `no relay or source answers` | The status took a feed with an epoch for one that somebody had asked for, but an upgrade hands the epoch over | The epoch no longer counts |
| An edge with no output of a feed was `ready`, and delivered nothing at kick-off | A check-in told only of outputs that exist | It tells of their absence too |

Two things were measured and left. With `ffmpeg -re` at 50 pictures a second, an outage of 12.26 s that no source numbered was billed as 637 frames, where its time holds 613; 0.4.0 billed 767.
The wall's count of such an outage was up to 4% from the report's. And at a switch to the feed that they have, a twin of 0.4.0 leaps round the circle while a new one does not. They agreed again within about 2 s, and no number had two contents.
