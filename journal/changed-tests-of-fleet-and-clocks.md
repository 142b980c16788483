# Changed tests, paging and retention, tried by someone who changed none

An independent check read every existing test, checker, scenario and limit that changed between d7c93e98 and b058f7d0. It also tried paging, sizing and `keep_records` from the manual.
It built nothing and ran no unit test. Its real processes shared three cores of an overloaded machine, and each trial ran once.

## Still wrong

The counts in `tests/cases/open.txt` were taken again, and six lines now allow more than before. Three allow less. The check ran the first two with the labs of d7c93e98 and of b058f7d0's time, and traced neither, so chance is not ruled out.

| world, simulated | before | now |
| --- | --- | --- |
| `ailing`, seed 16 | 29 missed | 872 missed |
| `restarted-edge-repeats` | every promise kept | 12 missed, and an edge took 7.6 s or more to play again |
| `splits`, seed 5000040 | none | 30 missed, 2 `slow_recovery` |
| `splits`, seed 41300010 | 68 missed | 184 missed |
| `ailing`, seed 6000156 | 722 missed | 628 missed, 2 `flooded` |
| `mixed`, seed 1210 | none | 1 missed |

Two smaller things:

- Alertmanager groups by the alert's name, so a second silent host can wait 30 s for its page. The manual says 10 s.
- The error for a bad `keep_records` gives its range as "172800000 ms to 3153600000 s".

## Found and mended

| what | now |
| --- | --- |
| A report or a signed statement said nothing of days that `keep_records` had deleted. One that named seven days said `sealed`, and had two of the four dates that were played | It has a remark, in the same trial with the mended program |
| An edge that died with its relay paged nobody while that relay was down, 260 s in the trial, though the relay's other edges played on | It paged after 82 s |
| A hub's death paged twice if a taker listed two hubs and called only that one | One page, in the same trial with the mended program |
| `plan --check` counted a feed that an edge does not draw, and failed a line that was large enough: 26 Mbps for 13 | 13 Mbps |
| Sizing ignores `receivers`, and an edge's own outputs | The manual says so |
| The lab let a `hole` stand for a gap after any logged change of leg, even between legs that should be merged, and up to the legs' whole lag later | Only between fallback legs or in a still, and only at that time. A test refuses the rest |
| The limits had a second of two leases, if a source restarts before it has stored a roll. To store it first would mend that | It is a known issue |
| The limits had a report that counts as missed what a silent receiver may have had. Nobody can know, but a statement shows that the figure can be withheld | It is a known issue too |

## Looser than before

| where | what | judgement |
| --- | --- | --- |
| Ten cases in `tests/cases/sources`, the audit, `lab/takeovers/test_site.h`, a test in `lab/intruders/controls_test.cpp`, and `has_level_encoder` in `lab/world/world.cpp` | They now state `encoder_delay`. No scenario's file changed, but worlds such as `two-encoders` state it unasked | A changed workload, with the old limits. A pair that is set up as 0.4.0's manual allows now pauses for 10 s at a takeover from another encoder. That withholds repeats, and the changelog says so. Two new tests in virtual time cover the default, and these cases no longer do |
| `src/core/ts/sound_count_test.cpp` | It demanded a loss of exactly 10 frames, and now demands none and one `hole` | Sound, since a muxer's pause looks the same. Such a real loss no longer has a size in a report |
| `lab/check/audit_gaps.cpp` | A `hole` will do at a logged cut between fallback legs, or in a still, if no edge played those frames | Narrow, and the frames still count as missed. It takes the product's word that a cut was needed |
| `lab/check/input_cuts.cpp` | A reconnection is looked for from one lag earlier | A small widening, with no test of its own |
| `packaging/alerts_test.yml` | A silent site no longer raises `LockstepFramesMissed` too, and is one alert for all its feeds | Intended. The count by feed is still asserted |

## As strict or stricter

- `lab/check/input_lag.cpp` now needs a logged cut, and the audit ends a stall's excuse at the edge's next frame.
- The test of a long silence left `path_meter_test.cpp`, and is in `path_view_test.cpp` with the same figures.
- Two SRT listeners with different stream ids may now share a port. The tests that refused them have other conflicts in their place.
- Three cases left `open.txt`, and each is now a test that must pass. `FoundWorld` cuts its twelve worlds short. With the author's build from just before they landed, none gave a wrong answer at full length either.
- No test file was deleted, and no seed was changed, nor any numeric limit outside `open.txt`. One scenario has a new comment.

## Tried and right

With a real Prometheus and Alertmanager, and two sources unless it says otherwise:

| fault | pages |
| --- | --- |
| One twin dies, and then the other | None, and then one |
| The leader dies, or is frozen for 40 s | One |
| The leader restarts in 3 s | None for it |
| Both relays die; both sources die; the encoder stops | One message each |
| A taker with a receiver on two hubs loses one hub | Only the hub's |
| A taker's only receiver stops | One |
| A muted site or a muted pair of twins dies | None, also through an `apply` and a restart of the leader |
| That site is unmuted. With one source, its mute runs out | One |
| A muted hub dies, and takers go dark; the only source dies while muted | One |
| A site is closed. With one source, an edge has no output of a feed | None |
| A site dies two minutes before a kick-off | One for the match, and one for the site once it has begun |

Bad mutes, `hours` and `keep_records` are refused. `keep_records` deleted only whole days that were old enough, at a source and at an edge.

The machine's load made edges miss frames, and `LockstepFramesMissed` paged for those in most trials. So they do not show that it stays quiet through these faults.

## Not tried

Splits and cut lines under paging, regions, changes of summer time, a full disk, a date that is wrong within a key's life, and sizing against measured traffic.
