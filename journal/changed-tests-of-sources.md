# The checker and the tests of sources, read by someone who changed none

This is an independent check by a model, of what changed after 0.4.0 with [one leg on air](one-leg-on-air.md), [cold standbys](hot-and-cold.md), [the lease](lease.md) and the framer.
Verdicts come from reading, unless they give a figure. Figures are simulated but for one script. No sweep was run with the two rules that are tightened here, and nobody else has read them.

## The checker

No new allowance can hide a repeated or reordered frame, since those audits are unchanged. A skip still needs a `gap` or a `hole`. Two allowances could hide missed frames.

| allowance | verdict |
| --- | --- |
| Frames lost in a cut of legs | **Tightened.** It ended at a keyframe of the same source's legs, so a dropout of the leader was excused for its whole length beside a working standby. It now ends at the first keyframe 2 s and the lag later, if nothing else is wrong. Up to there, a hot standby's failure to help is still excused if the leader has an unmerged leg |
| Frames lost in a cold takeover | **Tightened.** Only the logs said that there was a takeover, so unseating a healthy leader was free. Some fault must now be at hand, though any will do. Coldness and length come from the world. One loose end: a far leg counts for good once the leg before it has ever failed |
| A split's stall | Sound. It needs the logged cause and a smaller side by the faults, in which dead nodes do not count, and it ends 2 s after the heal. It would excuse a hot pair that failed to coast, which `lag_test` now forbids |
| The same in the audit from outside | Sound, but never run, and it has no figure of its own |
| An honest `hole` | Sound. Something must have been cut, and a lone source still owes a gap for what aired. It also passes where two merged RTP legs lose overlapping spans, though their numbers show the size |
| A short count at a cut | Sound. It needs a cut that the world allows, and a logged line |
| `WindowAudit` | As strict. A run fails exactly when it did, and only the blame moves |
| A skipped rest, after 200 ms where it was 700, or after a late loan | Sound. It allows one number, after a frame that did play short. The delay is the product's, but the audit of timing bounds it by the world |
| Time gained at a restart or a cut | Sound. It is one step, never beyond the quickest input, and skew is judged as before. In a world with fallback legs, any `hole` earns that step |
| Catching up by 4.5% | Unchanged, and now looser than the product, which no longer creeps |
| The audit's cut-over, 1.5 s for 0.5 s | Follows the horizon, as does its forgery. Never run |

## The tests

No file that was in `scenarios/` has changed, but for a sentence of `FORMAT.md`.

| test | verdict |
| --- | --- |
| `NoPictureHasTwoTimes…` | **Eased, and put back.** It allowed a hot pair 12 frames and the lag, which hid losses of 20 and 40 at a heal. The heal has been mended since |
| `TheTwoSidesOfASplit…` | **Eased, and put back.** It could pass with no frame compared. A hot pair must play in step again |
| `FarBehind.NorDoesOne…` | **Eased, and put back.** Over 10 s it had stopped demanding that nothing is missed |
| `TwoMuxers` with a lag of 12 s | **Dropped, and put back** as `TwoMuxersFarApart`. Nothing repeats or is lost, but 28 frames are logged as a gap where 0.4.0 logged none. That is now a disabled test and a known issue |
| `RandomLegs`' floor of 80% | **Eased, and put back** to 90% without reloads. The five kinds play 91.2 to 95.9% |
| `failover-without-video-goes-silent` | **Eased, and tightened.** It allowed 10 s of lost sound with no line in the log. On real processes it lacks 9.0 s, and logs the break |
| `SourceUpgrade.DoesNotHold…` | Eased by 0.9 s, for the horizon. The darkness is still bounded, and it is a known issue |
| The rest of `lab/takeovers`, and the scripts on cold standbys and sound alone | As strict about a cut: it is bounded, and nothing repeats. Most demand its log line too. `healed-leader-costs-lag-twice` and `woken-leader-costs-seconds` do not, and did not before |
| `legs_test`, `going_back_test` | As strict or stricter. They name the keyframe of each cut, and demand that each leap is marked |
| Scripts and tests whose legs now lag by 150 ms or less | Fair, since only those merge. `FarLegs` and `slow-leg-change-loses` cover the others, though the latter's leg dies 8 frames sooner |
| Scripts that take a `hole` for a count | Fair for the log. But those on a leap no longer demand that the report has the loss, and by reading it has not. That is now a known issue |
| `clip-again-at-takeover-dark`, `fallback-slate-stays-dark`, `srt-fixed-port-restart` | Their streams changed, to keep clear of the new rule that skips what has aired in the last 11 s. That is the safe side, and it costs users who restart one clip |
| `encoders-hiccup-costs-viewers-a-second` | Eased with the design. The first stall now costs its sound and an HLS segment, where 0.4.0 lost nothing |
| `SplitsWithSoundAloneOrFewStamps…` | As strict about a cold standby. Two seeds may miss only what the leader's input dropped, and must keep every promise without those dropouts |
| `BeyondTheLimits`, seed 3 | Not eased, but no longer passed. It floods a line, and has moved to `open.txt` |
| `split-hls`, `ALeaderThatCannotCount…`, the splits of `other_encoder_test` | Their worlds changed so that there is still something to compare. The demands follow the stall |
| Tests of `ts`, `intake`, `feed` and `hls` | Stricter, or rightly a `hole` where counting by time has gone |
| `join_test`, `leg_times_test`, `HeldLeg`, `TooFarToLend`, three of `LumpsOfSound`, two of `hls`, two of `intake`, two scripts on seamless lagging takeovers | Rightly deleted with their code. `TwoMuxersInASplit` has no successor but the random worlds |

## The limits

A limit must be something that no design can mend. An output that could have been withheld is a bug, whatever withholding costs.

| argument | verdict |
| --- | --- |
| The padded stop | **A known issue.** Skipping the last picture before a stop withholds it. The argument against that was its cost |
| A coasting source beside a holder that is held up | **A known issue.** The smaller side then plays what the larger need not, and could have stalled |
| No roll after 30 s without takers | **A known issue.** The roll could be kept. It is the usual state between matches |
| A restarted source that has changed sides | **A known issue.** Waiting out one term prevents it |
| A restamping muxer that passes for another encoder, at a standby or on a leg | **Known issues.** A wait of 10 s withholds the repeat for every lag that is supported, as it already does for sound on legs |
| An API with an old `state_dir` | **A known issue.** It could wait for the log |
| A multiple of 16 packets, a program that goes back, a late `slate on`, keepers, votes, twins, lost disks, sources that have never met | Sound. Two worlds bring the same bytes, and no finite wait parts them |
| A held-up call without `after` | Sound while such calls are taken, as those of 0.4.0 must be |
| Spares in a stutter, which is the audit's seed 708 | Narrower than it was. That seed has not been run again, so it is not shown to be closed |
| A reboot onto an uneven route, and a fast oscillator | Sound, and moved from the known issues to the limits |

## Could two sources sign different things for one moment?

**The count of votes reads as sound.** One voter's votes never overlap. Most of the roll, the fence and the four fifths that pass it all share a voter. A change of roll needs both rolls.
It rests on disks: a voter sends its siding without waiting for the disk, so a power cut just then gives it an old one. With one relay, that relay's word alone keeps a fenced source on air.

**The gate has openings, so the answer is yes.** All are known issues.

- Coasting needs no lease, and nothing binds the holder to go straight on beside it. It may be held up, or cut to a far leg, for the rest of the split.
- A level successor departs as soon as it is elected, on the ground that the old leader needs fresh votes. That one does not if it has just departed itself, has yet to notice the split, or has inherited its term in an upgrade.
- The two rows on rolls and restarts above.

This reading missed one that real processes found. `is_off_line` said no once the frame before had been dropped, so a source coasted on after a hold-up of 2 s.
