# An independent check of the promises

## The problem

The lab and the program were written together, so they can share a blind spot. The simulator also skips
the code between the kernel and the core. `audit/` was therefore written from the requirements and `docs/`
alone, without reading `src/` or `lab/`. [promises.md](../docs/promises.md) says what it checks.

## Choices

| question | choice | why |
| --- | --- | --- |
| network | a namespace and a TUN device for each node, joined by one small C program | The kernel had no netem. Nodes keep their default ports and real addresses, and nothing can go round it. |
| wrong clocks | a preloaded library of its own | libfaketime would leave the kernel's stamps on packets true while it moves the date, which no real host does. It was not tried. |
| the date's rate | true, while the oscillator drifts | As under NTP. This detail exposed the two worst faults. |
| on real machines | the same recorder, and outages read from its own time probes | The verdict needs no account from whoever ran the network. |
| faults | one server at a time, and separately `--chaos` | The first is what is promised. The second found the stale frames, the lost latency and the hole. |

## What it found

No relay's or edge's failure cost a connected edge a frame, and wrong clocks alone cost none. Every fault
in the feed lay where a source thaws, restarts or hands over.

| what | how it showed | cause | outcome |
| --- | --- | --- | --- |
| `ban` and `pin` ignored | Three edges stayed put for all 6 s, on the same seed twice; one more on real machines. With no earlier faults they moved within 2.5 s. | What an edge had learnt from earlier failovers outranked the operator. | Fixed in 45a817a; the same plan passes. |
| Stale frames played 5 s late | A leader was frozen for 5.35 s while the other source was dead. Every edge then played 189 frames, up to 6.5 s after they were sent, most of them in one burst. | The backlog got the time of the thaw as its capture time. It took a date and an oscillator at different rates: 45 ppm gave it each time. | Fixed in ee780ad. Now in every run. |
| The latency fell to 235 ms, and stayed | A source thawed after 5.8 s and took the lead a second later. It crept back at 1 ms a second, through further takeovers, and a far edge lost frames. | The same wrong times, matched against the other source's. | The same fix. Now in every run. |
| A hole of 46 frames with no gap logged | The leader was muted while the standby, just restarted, had no input. | The standby went on with the next number but a later picture. | db235fe and 54d55bb did not cure it; 67cc3a6 does, on the same plan. |
| A frame output twice | An overloaded host made the encoder stutter, and the leader froze for 0.5 s. Both sources published one picture, under two names. | The first fix for the hole (db235fe) took a slow encoder for lost input. | Fixed in 54d55bb. Seen once, and not reproduced before or after. |
| Frames up to 175 ms early | 1 to 4 frames, 0.2 s after a leader thawed, under a stuttering encoder; 3 of 9 freezes. | The kernel's stamps were not trusted after a thaw; the rest is not found. | Still 185 ms in the second round; fixed in 53be8f5. See [capture-time.md](capture-time.md). |
| An isolated standby unseats the leader | It began an epoch 316 ms into its isolation, unheard. On its return the healthy leader gave way at once, and two edges lost 17 frames each. Seen once, on 314a9c7. | Probably a race: on the same plan it had noticed the loss of contact at 317 ms, and did not lead. | Changed in 4615b58, and the same plan passes. That proves little: 40 isolations of the standby gave no takeover before the change either. |
| The PAT and PMT as a frame of their own | Once, at every edge, when a source restarted under ffmpeg. | They were the first bytes that it heard, and the tail of the frame before. | Fixed in 53be8f5. See [input-loss.md](input-loss.md). |
| A frame 9 to 55 ms late | 9 in 4.5 million, each while an idle timer saw the machine stop. | The host stopped between the clock reading and the write. | It cannot be prevented. Since 5a0b0f7 the edge logs `late`. |
| An encoder that catches up 2.5 s at once | Every edge lost about 25 frames. | Links are paced at six times the feed. | A limit. |
| Every node restarts, but for one cut-off edge | When that edge returned, all sites were dark for 3.5 s. | The source moves above the old timeline, and clocks lock anew. | A limit. |

## The second round

A fresh reading of the requirements and the docs, again without the code, gave a list of promises that only
the lab checked. On 15f8ef8 the old audit found one breach in four runs. The wider one found some in five of
six, and nearly all lay in what it had never tried.

| question | choice | why |
| --- | --- | --- |
| NAT, thin lines, large packets | in the audit's own wire, on in every run | An option would seldom be used, and the other faults hit these edges for free. Thin lines lost frames at the end of a split, which nobody had thought to try. |
| two encoders | one frame clock, with other pictures, stamps and keyframes | A frame keeps one index, so every older check works unchanged. Encoders at different rates are not covered. |
| hitting the leader | each source in turn | The plan is drawn before anyone leads, and real machines share only the plan. |
| the hidden loss | always takes a frame's start | A multiple of 16 packets from inside one picture leaves no trace in raw UDP. That is a stated limit, and would fail every run. |
| SRT input | at one source only | The two then hear each frame 120 ms apart, which is harder than SRT at both. |

| what | how it showed | outcome |
| --- | --- | --- |
| A spliced frame at every edge | Raw UDP lost a frame's start among a multiple of 16 video packets: 6 frames in 4 runs, with ffmpeg too. | Fixed in 53be8f5; none since. |
| Past the skew gate, 17 to 26 ms | An edge restarted on a line of 1.7 or 2.5 feeds, in 3 of 5 runs. | Fixed in 2e6e6d3; none since. |
| A thin line lost 37 to 557 frames a run | For seconds after a restart, and after a split healed. | Fixed in 3cb3c6f and cb308a2, but for 7 frames after a sole leader's thaw. |
| A gap logged twice | An edge was frozen across a takeover; 2 runs. | Fixed in 03e12e2; none since. |
| A dropout at the leader cost 1 to 12 frames | The standby had them all. | Fixed in 597546e, unless the standby's own input lost something in the 5 s before. |
| Frames 50 and 83 ms late at every edge | Brought by that fix: the new leader kept capture times from beyond the hole. | Fixed in fb9f507. |
| One frame 171 ms early | The leader's date stepped during a pause of the encoder. | Fixed in 75075a9; the same plan passes that check. |
| Pictures skipped with no gap | Two leaders counted differently, by 1 and by 14, and an edge went from one to the other. | Changed in c643580. Both plans pass since, which proves little: one also passed before it. |
| A healing split changes encoder between keyframes | At 6 of 12 edges, in all three runs. | Fixed in 5dea2d0. |
| Partial frames at an SRT receiver | After the encoder sent over 2 s of feed at once. The receiver drops late packets itself. | A limit, now stated. |
| An SRT output drops frames, and logs it | 1 to 5 in many runs, when two or three audits at once starved ordinary threads; up to 57 in a stuttering encoder's burst. libsrt's threads have no real-time priority. | A limit, now stated, and still a breach here. The UDP outputs had them all. |

NAT, IPv6, a relay's second address and its forwarded port cost one frame in all. A path that drops large
packets was always named, and two leaders in touch settled within 200 ms.

The check on a revoked edge catches its forgeries, but never caught 15f8ef8, whose docs admit a leak of a
second. The restarted relay had the revocation as early as the feed each time. So it says little about that fix.

## The finished system

Five runs on 310a634, each made once, with seeds chosen beforehand. The four on one machine ran two at a time.
The 67 machines were virtual, with two cores each, round trips of 90 to 360 ms and 5% loss between regions,
and one region cut off for 10 s.

| run | missed of owed | worst edge | logged as damaged, in no gap | skew p99, worst | breaches |
| --- | --- | --- | --- | --- | --- |
| 67 machines: `--seed 7 --relays 4 --edges 60 --quiet-end 30` | 360 of 838,462 | 6 | 240, 120 | 1.08, 7.18 ms | none |
| `--seed 41` | 59 of 227,219 | 5 | 35, 24 | 4.06, 7.61 ms | none |
| `--seed 42 --video --ipv6` | 225 of 209,380 | 19 | 46, 179 | 2.24, 6.44 ms | `99.9%` at 11 of 12 edges; `takeover`, 14 frames |
| `--seed 43 --chaos --input srt` | 0 of 19,076 | 0 | | 3.41, 12.60 ms | none, but see the false gap |
| `--seed 44 --chaos --two-encoders` | 0 of 19,076 | 0 | | 3.44, 9.64 ms | none |

No frame was wrong, repeated, early or late, and no owed frame was lost to the network, a relay or a host.
On seed 41's record all 40 forgeries that apply were caught; the other two need two encoders.

**Every miss had one cause.** The leader's input lost packets 2 s after the standby's had. The standby held
those pictures whole, but does not step in for 5 s after a loss of its own. On seed 42 the standby lost 27
datagrams and then the leader 158, which cost every edge 14 pictures and brought both breaches. The limit is
stated, and the audit does not excuse it.

**Half of the misses are in no gap.** A picture whose start never reaches the leader gets no number, so the
source and the edges counted those 14 pictures as one frame. This too is a stated limit.

**A false gap.** On seed 43 the leader was killed just after the encoder had sent a backlog, its pictures 1 ms
apart. All 12 edges played every picture across the takeover, yet logged three frames of the old epoch as
"another source had used its number". Probably those are counted from capture times, which the two sources gave
4 ms apart. The audit had no rule for this: it showed when such lines were counted against the pictures skipped.

**The `gap log` rule of fc3c368** was tried on nine made-up takeovers that skip pictures with no gap. It now
catches a killed leader whose standby had input, and still excuses frames that neither source had. It also excuses
a leader that was frozen, unreachable or without input while the standby had the frames, which is as wide as
the stated limit. None of the five runs needed the excuse.

## The same five plans, after the fixes

On 5f66a66, each made once, with the same plans, limits and conditions. On the 67 machines the doctor measured
139 to 359 ms and 3 to 5% loss from one edge, and the region's probes went unanswered from 223.3 to 233.4 s.

| run | missed of owed | worst edge | logged as | skew p99, worst | breaches |
| --- | --- | --- | --- | --- | --- |
| 67 machines | 0 of 838,451 | 0 | | 1.24, 6.46 ms | none |
| `--seed 41` | 0 of 227,222 | 0 | | 3.55, 8.58 ms | none |
| `--seed 42 --video --ipv6` | 1 of 209,381 | 1 | `not received in time` | 2.36, 2.85 ms | `large packets`, at one edge |
| `--seed 43 --chaos --input srt` | 0 of 19,076 | 0 | | 3.35, 11.50 ms | none |
| `--seed 44 --chaos --two-encoders` | 0 of 19,076 | 0 | | 3.78, 9.27 ms | none |

The losses at the sources' inputs, which had cost 644 frames in all, cost none.

**The one miss** was at the edge whose line carries 2.5 feeds, 0.7 s after a split healed. It had just changed
relay and epoch, played the new epoch's first frame and lacked the second. That the line was full is a guess.

**The breach.** A relay's paths dropped large packets for 6 s. All five of its edges moved within 0.6 s and lost
nothing, but one logged "the path loses too much", and never "only small packets come through". It left in the same
millisecond as its neighbour, which gave the right reason, as it had itself on 310a634. So either reason can fire
first; which way the edge decides was not looked into. An operator who read only that log would look for loss.

**A rule for the false gap.** Frames logged as "another source had used its number" may be no more than the pictures
skipped at that change of epoch. Seed 43's old record now fails at all 12 edges, and the other three of that day
get no new breach. Nor do 15 such lines in four older records. It is a bound, since other gaps share those pictures.
In the new runs only seed 44 has such lines: 23 frames at each edge, which with the 1 to 8 numbers that it passed
over are exactly the 24 to 31 pictures that it skipped. Seed 43 has none, but its false gap hung on a few
milliseconds, so one pass proves little.

## The same five plans, after the last fixes

On 077e877, each made once, with the same plans and limits. The conditions differed in two ways. Each one-machine
plan had a virtual machine of four cores to itself. Of the 67 machines, every second edge had one core and no
viewers, and the rest had two cores. The doctor measured 140 to 360 ms and 4 to 6% loss from one edge, and the
probes of the region `as` went unanswered from 223.7 to 233.9 s. Nodes had real-time priority but no locked memory.

| run | missed of owed | worst edge | logged as | skew p99, worst | breaches |
| --- | --- | --- | --- | --- | --- |
| 67 machines | 0 of 838,526 | 0 | | 1.27, 7.47 ms | none |
| its 30 edges with two cores | 0 of 420,150 | 0 | | | |
| its 30 edges with one | 0 of 418,376 | 0 | | | |
| `--seed 41` | 10 of 227,195 | 10 | `not received in time` | 3.45, 9.10 ms | none |
| `--seed 42 --video --ipv6` | 10 of 209,347 | 6 | `not received in time` | 1.97, 6.17 ms | none |
| `--seed 43 --chaos --input srt` | 0 of 19,076 | 0 | | 3.55, 10.28 ms | none |
| `--seed 44 --chaos --two-encoders` | 0 of 19,076 | 0 | | 3.87, 11.60 ms | `hls names`, two parts; `viewers`, one SRT output |

No frame was wrong, repeated, early or late. No processor stalled for over 7 ms in any run, so the clean result on
one core says nothing about a crowded host. True time on the 67 machines was good to 0.83 ms. On seed 41's record
all 41 forgeries that apply were caught; the other two need two encoders.

**Two parts had one place in the playlist.** On seed 44 a split of 0.35 s fell while `source-a` was muted, from 101.5
to 104.5 s, and just after `source-b` had restarted. Each began an epoch. When the mute ended, three edges played 34
frames of `source-a`'s, and the other nine stayed with `source-b`'s until a third epoch. So parts 0 and 1 of segment 117
were `13826456646-117.*` at one edge and `13817985821-117.*` at two others, with other bytes. No name had two contents.
The check excuses this for 2.5 s after a split, and these fetches came 4 s after it: the mute kept the leaders apart.
[viewers.md](../docs/viewers.md) said that names and numbers agree everywhere, with no exception for two leaders.

**An SRT output dropped 80 frames.** Also on seed 44, the stuttering encoder sent about 170 frames at once, and each edge
played them in 112 ms. One of the three SRT outputs logged `output_gap` for 80 of them. The check counts 7, since it
excuses frames just after a break. The edge's UDP output had them all. This is the stated limit, and still a breach here.

**All 20 misses came 0.5 to 1.3 s after a split healed,** at edges of the side whose leader gave way. On 5f66a66 these
two plans lost one frame there. One run of each cannot say whether the fixes or chance made the difference.

| seed | edge | missed | what its log and its relay's show |
| --- | --- | --- | --- |
| 41 | the one whose line carries 2.5 feeds | 10 | It left its relay 0.38 s after the healing, as one that "has lost the feed". That relay had itself turned to the new leader 0.14 s before. `takeover` allows 12. |
| 42 | the same | 6 | It left its relay after 0.58 s, for the same reason. |
| 42 | one with no thin line | 4 | It stayed with its relay. The old leader took that relay, its own child, as its parent, and the relay turned to the new leader after 0.34 s. |

**HLS is sometimes a segment late after a change of epoch.** In the four one-machine runs, a connected viewer got parts
0.8 to 2.0 s after the decoder 17 times within about a second of a new epoch, in place of the usual 0.2 s. The hold-back is
630 ms. `viewers` judges only the median, so this is no breach. In 13 such bursts of seeds 41 and 43, looked at afterwards, nearly all ran from a
segment's first part to the next one's. That fits a playlist that had started again, which is served only once it lists a whole
segment. The fix for hls.js adds 0.2 s to that wait.

**What these runs say of the fixes.**

| fix | evidence |
| --- | --- |
| The reason for a path that drops large packets | On seed 42 all five edges of that relay logged "only small packets come through", within 0.6 s. |
| Gaps at a change of epoch | `gap log` held in every run. Only seed 44 has spent numbers: 22 at each of three edges. |
| Leaving a lossy relay | Little. No plan makes one relay's paths lossy for longer than a burst. |
| When a segment is listed whole | None. The audit fetches only parts. |

A new reading of the requirements and the docs found promises that [promises.md](../docs/promises.md) did not list, among
them those last two and the spread of a dead relay's edges. It now lists them as not audited.

## Where the audit was wrong

Each of these first looked like a broken promise.

- It timed a control from when the command returned, which can be 2.5 s after it took effect.
- It assumed that numbers count the encoder's frames throughout an epoch. They skip what never reached the
  source. It now counts along each edge's log, and compares names between edges.
- It timed log lines by their arrival, and ran at ordinary priority. At a load above 100, four runs were
  void: names looked reused, the last frames were missing, and a starved SRT receiver gave damaged frames.
  That SRT itself dropped those packets is a guess; none has been seen since. The repeated frame came from
  one of those runs, which is why the encoder now stutters on purpose.
- It took a leading source's last parent for its present one.
- It gave a new epoch to the first frame near the `playing` line, which is wrong when frames leave in a burst.
  And it misnamed every frame after a wrong one.
- It took the middle edge across both sides of a split, whose leaders stamp one picture up to 8 ms apart.
- It expected an SRT sender to give up a dead call in 1 s. libsrt takes 5 s, whatever `peeridletimeo` says.
- It took the doctor's probes of 1,500 bytes for the feed's packets.
- It asked for a gap between two epochs where the frames had reached no leader, and so had no numbers.
- It gave an edge two first relays in one region, and then cut that region off as the edge restarted. The
  first cure dropped every edge's fault beside a split, which a review found too wide.
- Two forgeries went uncaught. One forged nothing: it delayed a frame by 20 ms to put it behind the next,
  which happened to be 4.5 ms late. It now swaps their hashes. Another fell inside the warm-up, once
  slow returns were no longer checked there.

The first eight attempts at a short recipe for the stale frames all passed, because their source happened
to drift little. The length of the freeze and the kind of stream were wrong guesses.

## The third round: feeds, rights, twins, lines, alarms and reports

Again written from the requirements and the docs, without the code. The old audit, run once on adcc380, already showed a
report that lost played frames, and a costly end to a split.

| question | choice | why |
| --- | --- | --- |
| a second feed | each feed's view of the record goes through every old check | One feed's trouble then excuses nothing in the other, with no new rule. |
| busy lines | the machine's own network becomes a router, with `tbf` each way, NAT, and the far end of CUBIC in a third namespace | The same code runs on real machines, and loads no other. A queue on the sender's own device would be kept short by TCP itself. |
| two lines | two ports of one public address, and a dead line drops silently at the router | A real machine has one address. It also showed that edges gave out their private addresses. |
| a host's stall | told apart only if our own timers saw two processors stop | The old audit took the edge's word. |
| alarms | the sources' walls twice a second, against what the decoders got | Prometheus is not run, so the alert rules are not checked. |

All runs were on one shared machine of 32 cores at a load of 60 to 120, each made once. Misses are of the 8 Mbps feed.

| run | commit | missed of owed | through host stalls | worst edge | skew p99, worst | breaches |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 1` | 4fd08a6 | 596 of 228,641 | 2 | 68 | 3.8, 9.3 ms | a, b, c, d, e, f |
| `--seed 43 --chaos --input srt` | 6c3612f | 10 of 17,397 | 10 | 3 | 5.4, 13.2 ms | a, g, h; 99.9% through host stalls |
| `--seed 42 --video --ipv6` | 6c3612f | 95 of 212,805 | 16 | 49 | 2.9, 8.3 ms | a, c, d, f, i |
| `--seed 1` | 89a7b1d | 69 of 228,631 | 20 | 47 | 4.2, 10.4 ms | c at one edge, d, e, j, k; one frame 8.4 ms late in a stall |
| `--seed 44 --two-encoders --seconds 300` | d4999e9 | 24 of 167,596 | 12 | 10 | 3.2, 8.8 ms | c at one edge, d, i, l; the smaller feed missed 84 at one edge |
| `--seed 1 --only falter freeze --seconds 115` | d3968e7 | 47 of 57,385 | 0 | 45 | 3.0, 6.7 ms | k; a relay's death cost that edge 12 more |
| `--seed 2 --only falter --input srt` | d3968e7 | 0 of 22,214 | 0 | 0 | 2.5, 3.0 ms | none |

| | what | how it showed |
| --- | --- | --- |
| a | The report lost up to 10 s of played frames when a new leader's date differed | 1,437 of 20,427 frames, sealed, with no unrecorded time. Gone on 89a7b1d |
| b | A leader's death cost every edge 37 to 67 frames | The new leader sent almost nothing for a second. Gone on 89a7b1d |
| c | A path that drops large packets was not named | Later only at the edge with two lines |
| d | Frames left 14 to 35 ms early after a sole leader's thaw | Only in the smaller feed |
| e | Frames left up to 37 ms late while the encoder faltered and sources froze | The audit's own wire delayed the input. It now stamps arrival at the sources, which accounted for every late frame in the two runs since |
| f | A dead leader stayed `live` on the wall for over 3 s | Gone on 89a7b1d |
| g | With an SRT input, frames left 45 ms early after each call, and a few up to 157 ms | The start of the one SRT run on d3968e7 was on time
| h | A gap of 95 frames was logged between consecutive pictures | Two leaders; RTP and HLS numbers jumped too |
| i | The end of a split cost 20 to 46 frames | At edges with thin or busy lines |
| j | A twin site's report counted 25 pictures twice | Its hosts changed epoch at different frames |
| k | A source's short freeze cost 38 frames | At the edge behind 300 ms of queue |
| l | `pin` was not obeyed in 5.5 s | The relay had dropped large packets until 4 s before |

A rehearsal of the many-machine run, in 18 namespaces with two processors each, found two more. A dark site was not red while its
edge restarted. And a stall of one processor that begins at a deadline still loses the frame, 3 or 4 times in two minutes.

No frame was wrong, repeated or out of order in any run. Skew stayed inside its gate behind full queues. No dead line, dead leg or
withdrawn right cost or leaked a frame. On the rehearsal's record all 56 forgeries that apply were caught; six need other faults.

### Where the audit was wrong

- It asked for 200 from `/health?feed=` without a right, and at the very instant that a playlist appeared.
- It asked for gaps while the edge had no right, and took the date in a source's status to be fresh. That ended a right 0.24 s late.
- It asked for a time with no input in a report whose every copy had been wiped.
- It assumed that no edge plays the frames that a shorter latency skips. One that lacks the frames before them does.
- It forbade any jump in RTP numbers between consecutive pictures, also after a logged gap. `gap log` now judges such a gap.
- It paired two transfers' sockets wrongly, so both directions were never full at once in the first run; and it crashed on a file
  that was renamed as it copied a disk, which voided one run.
