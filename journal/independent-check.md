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

## The fourth round: half-failing sources, applied plans and derived numbers

Each run had a virtual machine of eight cores to itself, and was made once. No check imports or copies the program's code. Unlike earlier
rounds, this one read some of it: the RIST parser, the SRT input's buffers, and the tests whose assertions had changed.

| question | choice | why |
| --- | --- | --- |
| a source's thin line | 0.3 to 2 copies of the feeds, behind a queue of 100 ms, drawn by the seed | The lab tries one rate. A line that is only just too thin is the hardest to notice. |
| a starved source | stopped and continued every 50 to 250 ms, and running for 5 to 30% of the time | The same. |
| what they may cost | 12 frames, as any fault of a source | The docs promise that a standby with the same encoder costs nothing. |
| `apply` | gives three edges an RTP output. One is down meanwhile, and one then loses its disk | The decoder shows whether the plan holds, and the older checks show what it cost. |
| RTP numbers | never a step back; the stamp is the encoder's; twins are compared across epochs | All three are new promises. A jump forward is allowed only after a source that could not hear the other lost input or restarted. |

### An SRT input's room

With an SRT input, every edge played 70 and 81 ms late for as long as the first call lasted (seeds 108 and 112). libsrt ties a call's time to
the moment at which it has dealt with the handshake, and sets up its buffers first. The input had just been given room for 440,000 packets, so
that a sender could raise the latency to 20 s at 200 Mbps. Between two `srt-live-transmit`s on a busy host, three calls each were late by:

| room in packets | late by |
| --- | --- |
| 25,600 | 1.3 to 1.5 ms |
| 200,000 | 4 to 9 ms |
| 1,200,000 | 20 to 26 ms |

The virtual machines fault pages in more slowly. With room for the URL's latency and a second more, 62,000 packets, three calls there were 14 to
15 ms late. The price is that a sender which raises the latency by itself, past 8 s at 80 Mbps, loses packets unless the URL states that latency too.

### The RIST parser

Read line by line, and given 200,000 mutated datagrams under the address and undefined-behaviour sanitizers. No read is out of bounds, and every
store is bounded. Two faults lay in what a sender's numbers could cost, and dfc8ec5 has both fixes. Stamps that kept leaping forward overflowed
after 43,000 packets. Random sequence numbers took 350 µs a packet at real-time priority, and now take 5.

### On 19fa65c

Before the standby signed spares. The audit's network ran on one thread, which may have added to the misses, and it had no `apply` yet.
Eight `rtp` breaches in each run without chaos are the audit's: it did not expect the stamp to follow a change of latency.

| seed | missed of owed, both feeds | worst edge | worst skew, ms | breaches |
| --- | --- | --- | --- | --- |
| 101 | 842 of 523,053 | 661 | 6.6 | `rtp`, `recovery`, `99.9%`, `site`, `takeover` |
| 102 | 300 of 519,860 | 118 | 6.8 | `rtp`, `report`, `99.9%`, `takeover` |
| 103 | 115 of 523,488 | 98 | 7.8 | `rtp`, `99.9%`, `takeover` |
| 104 | 635 of 528,786 | 134 | 6.7 | `rtp`, `viewers`, `window`, `report`, `99.9%`, `site`, `takeover` |
| 105 | 63 of 528,643 | 35 | 7.3 | `rtp`, `takeover`, `99.9%` |
| 106 | 827 of 519,066 | 111 | 8.1 | `rtp`, `report`, `99.9%`, `site`, `takeover` |
| 107, chaos | 0 of 36,473 | 0 | 7.7 | `rtp`, `delay`, `window`, `gap log` |
| 108, chaos, SRT | 0 of 36,472 | 0 | 10.3 | `rtp`, `delay`, `gap log` |
| 109, chaos, two encoders | 0 of 36,472 | 0 | 7.4 | `rtp` |
| 110, two encoders | 63 of 453,453 | 26 | 9.3 | `rtp`, `99.9%`, `takeover` |
| 111, video, IPv6 | 80 of 489,800 | 79 | 6.7 | `rtp`, `99.9%`, `takeover` |
| 112, SRT | 378 of 526,059 | 119 | 1041.0 | `order`, `rtp`, `twins`, `viewers`, `delay`, `skew`, `gap log`, `names`, `report`, `99.9%`, `site`, `spares`, `takeover` |
| 113, chaos, UDP | 0 of 36,472 | 0 | 8.6 | `rtp`, `twins`, `late waking`, `delay`, `uplink` |
| 114, IPv6 | 722 of 520,517 | 153 | 6.7 | `rtp`, `delay`, `99.9%`, `site`, `takeover` |

| what | how it showed | outcome |
| --- | --- | --- |
| Pictures played twice, a second late | 112: a thawed source's SRT caller brought its backlog, and the source took over and numbered it anew | Changed in c32dfab |
| A thin or starved leader cost 13 to 158 frames | Most at the edge behind 300 ms of queue | Less with spares; see below |
| A starved standby moved the sound leader's RTP and HLS numbers | 104: the stamp by 0.67 s for good, and HLS lost a part everywhere | Changed in 4406839 |
| Gaps of 7 and 172 frames between consecutive pictures | 107, 108: the encoder paused while the standby's line was thin | Still seen; see below |
| 585 punctual frames left 50 ms early | 114: a takeover while the encoder faltered | Worse in 401, below |
| The report left out a site's first 70 to 105 s, and did not say so | 102, 104, 106: both sources and that edge had lost their disks | Changed by 675b7cc; not seen since |
| An edge behind one download was dark for 11.5 s after a reboot | 101: its clock locked only when the download ended | Changed in 0f11d0e and 63af71c |
| Every call of an SRT input was 70 to 81 ms late | 108, 112 | Fixed in 2405aa4, as above |

### On 675b7cc, with the SRT fix

Short runs: those without chaos had `--only thin starve apply split falter lose_input`. Seed 203 is void, and 202 and 211 are doubtful, because the
audit's network fell behind.

| seed | missed of owed, both feeds | worst edge | worst skew, ms | breaches |
| --- | --- | --- | --- | --- |
| 201 | 307 of 175,593 | 65 | 65.8 | `99.9%`, `takeover`, `order`, `delay`, `window`, `skew`, `names`, `report` |
| 202 | 872 of 173,406 | 187 | 5.9 | `report`, `99.9%`, `site`, `takeover`, `missed alarm` |
| 203 | 58,153 of 174,297 | 3,316 | 10.2 | `rtp`, `window`, `missed alarm`, `report`, `99.9%`, `site`, `spares`, `takeover`, `recovery`, `uplink`, `costly line` |
| 204 | 35 of 174,797 | 9 | 6.9 | `99.9%` |
| 205, SRT | 117 of 174,556 | 53 | 9.7 | `rtp`, `twins`, `delay`, `99.9%`, `takeover` |
| 206, SRT | 76 of 174,418 | 36 | 5.1 | `99.9%`, `takeover` |
| 207, chaos | 1 of 36,472 | 1 | 9.9 | `content`, `rtp`, `viewers` |
| 208, chaos, SRT | 0 of 36,495 | 0 | 11.0 | `twins` |
| 209, chaos, two encoders | 0 of 36,474 | 0 | 7.7 | `rtp`, `viewers` |
| 210, chaos, UDP | 0 of 36,474 | 0 | 15.5 | `content`, `rtp`, `hls names`, `viewers`, `delay`, `gap log`, `report`, `window` |
| 211, two encoders | 45 of 109,105 | 13 | 5.9 | `report`, `99.9%` |
| 212, video | 228 of 154,408 | 53 | 7.5 | `99.9%`, `takeover` |

| what | how it showed | outcome |
| --- | --- | --- |
| A picture played twice at all twelve edges | 201: the spare and the thawed leader's own copy had different numbers | Changed in 6c55c83 |
| The RTP stamp leapt by two hours when a standby restarted | 207, 209, 210 | Changed in 4406839 |
| The sequence jumped by 748 in a split with no loss, and twins differed for 6 s | 205, 208: the source that took over heard its input 120 ms later | Seen since only in chaos |
| A spliced frame at every edge | 210: raw UDP lost a multiple of 16 packets, with two frames' starts, just after a pause of the encoder | Not traced, and not seen since |
| A partial frame at one decoder | 207: the edge was killed between two datagrams | No program can prevent it. It is now a note |

### On bb7f267

These are spoilt by a fault of the audit's, and are given for completeness. Its reboots kept the kernel's boot id, so nodes took up a stored clock
that was days wrong. That caused the large misses at takeovers, and perhaps two of the three slow returns.

| seed | missed of owed, both feeds | worst edge | worst skew, ms | breaches |
| --- | --- | --- | --- | --- |
| 301 | 4,595 of 544,378 | 1,638 | 48.4 | `window`, `skew`, `recovery`, `large packets`, `99.9%`, `site`, `takeover` |
| 302 | 599 of 546,994 | 95 | 7.0 | `site`, `spares`, `takeover`, `99.9%` |
| 303 | 74 of 541,484 | 27 | 5.8 | `large packets`, `99.9%`, `takeover` |
| 304 | 903 of 535,000 | 108 | 7.3 | `window`, `99.9%`, `takeover`, `recovery`, `large packets` |
| 305 | 2,151 of 543,239 | 221 | 8.3 | `rtp`, `99.9%`, `site`, `takeover`, `recovery` |
| 306, IPv6 | 1,119 of 543,778 | 93 | 6.8 | `false alarm`, `99.9%`, `site`, `takeover` |
| 307, chaos | 0 of 36,474 | 0 | 8.3 | `rtp`, `late waking`, `viewers`, `window`, `gap log`, `stall`, `report`, `uplink` |
| 308, chaos, SRT | 0 of 36,483 | 0 | 15.7 | `rtp`, `viewers`, `delay`, `window`, `gap log`, `one leader`, `uplink` |
| 309, chaos, two encoders | 0 of 36,472 | 0 | 22.6 | `rtp`, `late waking`, `viewers`, `gap log`, `report`, `skew` |
| 310, two encoders | 1,012 of 478,258 | 926 | 7.0 | `99.9%`, `takeover`, `cut-over`, `recovery`, `large packets` |
| 311, video, IPv6 | 48 of 518,021 | 22 | 7.8 | `rtp`, `gap log`, `controls`, `report`, `takeover` |
| 312, SRT | 646 of 550,950 | 482 | 12.6 | `rtp`, `delay`, `window`, `recovery`, `99.9%`, `site`, `spares`, `takeover` |
| 313, chaos, UDP | 0 of 36,495 | 0 | 20.4 | `rtp`, `delay`, `window`, `gap log`, `names`, `health`, `report`, `skew` |
| 314, chaos | 0 of 36,474 | 0 | 645.5 | `order`, `rtp`, `viewers`, `delay`, `window`, `skew`, `names`, `gap log`, `report` |

| what stands | how it showed |
| --- | --- |
| A node that restarts while a server is frozen is taken for a second host with its key | 307, 308, 311. The server judged by when it read the old run's packets. The node renamed itself, lost 22 frames, and did not answer `apply`. Fixed in 44b19d4, whose test fails without it |
| Fifteen pictures played twice in one epoch | 314: a stuttering encoder, and a standby on a thin line. 6c55c83 came after it |
| Frames played 1.2 s late | 312: the only source thawed, and its SRT caller brought a backlog |
| A path that drops large packets was called lossy | 301, 303, 304, 310 |

### On caea603

The last round, on new seeds, with the mended audit. **One of fifteen runs kept every promise, and the target was ten in a row.** The 3 of 11 on
f0c82e3 were of an audit without half-failing sources or the new rules for RTP, so the two do not compare. Seed 416 was a run of 150 s for the
forgeries: all 59 that apply were caught, and seven need other faults. The audit's network was at most 68% busy. The machine of seed 408 stalled
652 times for over 7 ms, and the others 8 to 58 times. The audit was not run on 65 machines.

| seed | missed of owed, both feeds | worst edge | worst skew, ms | breaches |
| --- | --- | --- | --- | --- |
| 401 | 301 of 549,539 | 80 | 11.1 | `delay`, `99.9%`, `site`, `takeover` |
| 402 | 220 of 549,760 | 57 | 8.5 | `false alarm`, `99.9%`, `site`, `takeover` |
| 403 | 56 of 555,256 | 38 | 6.8 | `rtp`, `viewers`, `window`, `large packets`, `99.9%`, `takeover` |
| 404 | 57 of 547,064 | 27 | 7.3 | `rtp`, `99.9%`, `spares`, `delay` |
| 405 | 3 of 547,215 | 2 | 7.3 | none |
| 406 | 1,422 of 547,075 | 726 | 10.1 | `window`, `recovery`, `99.9%`, `takeover` |
| 407, IPv6 | 186 of 539,438 | 144 | 7.9 | `window`, `99.9%`, `takeover` |
| 408, two encoders | 1,186 of 475,348 | 109 | 13.1 | `window`, `99.9%`, `site`, `takeover`, `99.9%, through host stalls` |
| 409, video, IPv6 | 139 of 517,237 | 78 | 8.4 | `99.9%`, `takeover`, `names` |
| 410, SRT | 52 of 548,224 | 27 | 25.7 | `delay`, `window`, `skew`, `gap log`, `99.9%`, `takeover` |
| 411, chaos | 0 of 36,474 | 0 | 10.0 | `hls names`, `late waking`, `window`, `names`, `gap log`, `uplink` |
| 412, chaos, SRT | 0 of 36,472 | 0 | 662.8 | `order`, `rtp`, `twins`, `hls names`, `late waking`, `viewers`, `delay`, `window`, `skew`, `gap log`, `names`, `report` |
| 413, chaos, two encoders | 0 of 36,474 | 0 | 7.3 | `rtp`, `viewers` |
| 414, chaos, UDP | 0 of 36,472 | 0 | 54.2 | `window`, `skew` |
| 415, chaos | 0 of 36,472 | 0 | 19.0 | `rtp`, `late waking`, `window`, `skew`, `names`, `gap log` |
| 416 | 617 of 169,676 | 616 | 51.1 | `skew`, `99.9%` |

No frame was corrupt or spliced, no right leaked, and every applied plan held. Three runs have a frame that was cut short as its edge was killed. In the ten runs without chaos no frame was repeated or out of order, and a
source's death cost two frames once. None of the following is mended.

| what | how it showed |
| --- | --- |
| All edges played 170 to 214 ms early, and crept back at 1 ms a second for three minutes | 401: both sources froze in turn while the encoder faltered. The one that thawed took the lead back because "the last source counts or times frames otherwise than their spares", and kept its own times |
| An edge locked 48 ms wrong, and played 111 frames so | 416: it had restarted twice in 5 s, on a line of 2.5 feeds. It then blamed its oscillator, and was dark for 10 s |
| Pictures out of order at several edges, and a skew of 663 ms | 412: an SRT input, a stuttering encoder, and four changes of leader in 1.7 s, with a split |
| Edges 50 ms apart for a few frames | 414, after that same kind of takeover; up to 26 ms in 410 and 415 |
| A thin or starved leader cost 19 to 57 frames at some edge | Seven of the ten runs without chaos; mostly the edges with thin or busy lines |
| A source's short freeze under a faltering encoder cost 16 to 40 | 401, 410 |
| An edge was dark for 12.6 s after a reboot | 406: behind one download, until it ended |
| An edge lost 131 frames after its paths took large packets again | 407: its line was full both ways |
| The RTP stamp left the encoder's, by up to a second | 403, where a starved follower had lost input and HLS lost 60 frames too; 404, 412, 413, 415 |
| 50 pictures skipped with no gap logged | 410: a source thawed with an SRT input, and the other was cut off |
| Gaps logged between consecutive pictures; two names for one HLS part | 411, 412 |
| A dead line cost the edge with two lines 25 frames | 404 |
| The wall called a playing edge silent, and then absent | 402: for some seconds around a source's death and return |
| A path that drops large packets was not named | 403, at one edge |
| Single frames late as their host stalled | Most `window` breaches without chaos |

The `names` breaches of 409, 411 and 415 were not traced. The audit counts names on from the `playing` line, and spares may have made that count wrong.
Nor were `late waking` and `uplink` in chaos, which fell among an encoder's bursts.

### Where the audit was wrong

- Its network ran on one thread, and on slow machines fell behind. Every path then grew longer, the nodes sent more, and seed 203 never recovered.
  It also counts a node's bytes as it reads them, so it blamed a source for passing its `uplink`. It now has five threads, and voids a run in which
  one was over 90% busy.
- Its reboots moved the oscillator and kept the boot id. The symptom was spares that did not verify, and the first guesses were padding, parity and
  the seal. Prints in a copy of the program showed a spare's capture time unwrapped against a beacon that was days off. Each boot now has its own id,
  and half of the restarts that keep their disk are of the process alone.
- It took a report's remarks on standard error for part of its JSON, and crashed. The first fourteen records were judged afterwards.
- It did not know `joining_seconds`, that the wall is amber while a returned encoder's first frame is on its way, or that the RTP stamp includes the latency.

## The round on 7a55ca0

Nearly the product of caea603, on new seeds, each on a virtual machine of eight cores. **None of eleven runs kept every promise.** The verdicts are
those of the audit before the changes below. The machines stalled for over 7 ms between 3 and 76 times a run, and the network was at most 74% busy.

| seed | missed of owed, both feeds | worst edge | worst skew, ms | breaches |
| --- | --- | --- | --- | --- |
| 501 | 189 of 550,007 | 46 | 7.5 | `delay`, `99.9%`, `takeover` |
| 502 | 140 of 557,442 | 88 | 6.8 | `rtp`, `viewers`, `99.9%`, `takeover`, `recovery`, `rights`, `missed alarm` |
| 503 | 130 of 547,425 | 62 | 7.5 | `99.9%`, `takeover` |
| 504, IPv6 | 108 of 550,120 | 53 | 7.7 | `large packets`, `99.9%`, `takeover` |
| 505, two encoders | 189 of 486,317 | 48 | 6.9 | `99.9%`, `site`, `takeover` |
| 506, video | 51 of 513,760 | 8 | 8.5 | `rtp`, `false alarm`, `window` |
| 507, SRT | 115 of 544,375 | 52 | 7.3 | `rtp`, `late waking`, `delay`, `window`, `99.9%`, `takeover` |
| 508, chaos | 4 of 36,472 | 2 | 63.8 | `window`, `99.9%, through host stalls`, `skew` |
| 509, chaos, SRT | 7 of 36,474 | 1 | 21.7 | `late waking`, `delay`, `window`, `skew`, `names`, `gap log`, `99.9%, through host stalls`, `uplink` |
| 510, chaos, two encoders | 0 of 36,474 | 0 | 7.4 | `rtp`, `viewers`, `window` |
| 511, chaos, UDP | 0 of 36,474 | 0 | 51.1 | `window`, `skew`, `gap log` |

| what | the shortest sequence that shows it |
| --- | --- |
| 119 pictures left edges in one burst, up to 2.6 s late | 507: the only source, with an SRT input, thawed after 5.8 s. Its caller brought the backlog. |
| Every edge played 36 ms early for 26 s | 501: the encoder faltered, and each source froze for 0.6 s in turn. It began with spares, before the new epoch. 509: 14 ms |
| One frame left one edge 50 and 62 ms after the rest, with no stall | 511, 508: a stuttering encoder or a starved source. Probably the spare and the leader's copy had different capture times |
| The RTP stamp leapt by 0.55 s, and once HLS lost 48 frames | 502, 506: a starved source gave way and then lost input. The sound leader's numbers moved as the other recovered |
| The stamp was 21 or 84 ticks off | 510, 507: the leader had restarted |
| Two pictures were skipped with no gap | 511: the leader restarted as a pause of the encoder ended, and resumed the lead |
| Edges on thin or busy lines lost 26 to 52 frames | Five runs: after a thin or starved leader had given way. With two encoders a starved leader cost 41 (505) |
| Every edge was 16 to 28 ms late during an SRT input's calls | 507; see "An SRT input's room" |
| A source sent 106 to 126 Mbps for a second, with an `uplink` of 100 | 509, and earlier 411 and 308. The cap forgave any debt beyond 50 ms |
| The wall called a playing edge silent | 506: 0.8 s after the leader died |
| A path that drops large packets was named only after the fault had ended | 504 |
| A timed right never began | 502: the audit timed it by the date in the status. That was the leader's wrong date, and 0.4 s later most hosts overruled it. The docs said only "the source's date" |

### What had been left untraced

| breach | cause | what changed |
| --- | --- | --- |
| `names`, 409 and 415 | The audit's. The edge's main thread was away for 110 and 320 ms, its second thread played on, and `playing` was logged that much later. The audit gave the name to the wrong frame. Spares, the earlier guess, had no part | A late line names the frame that had its number in the count, but only if another edge had begun the epoch by then. Both records now pass that check. A new forgery steps back at every edge, and is caught |
| `names`, 411 | The audit's. The edge's date was stepped between a line's making and its reading | The recorder tries the earlier date too |
| `late waking`, 411 | The audit's. The edge had thawed from a freeze of 2.9 s, and for a while gives that cause to every frame that it lacks | The rule is **narrower**: it leaves out the 2 s after a freeze of over 120 ms. The promise is about stalls of 40 ms |
| `late waking`, 415 | True. Three seconds of feed fell due in 0.2 s, and the main thread was away for 240 ms | The audit now records how long each node's main thread ran and waited, to tell a busy node from a crowded host |
| `uplink` | True, as above | |

In 509 main threads were away for 400 ms across three epochs, and there the count of names still goes wrong at one edge. Its `names` and `gap log`
breaches are probably the audit's, and stand.

A frame that is late as its host stalls is still a breach, but now has its own name. It needs the edge's `late` line, and a stop that the audit's timer saw.

### The lab's allowance for a half-failing leader

With two encoders, the lab's checker excused a latency, 500 ms and a group of pictures at every edge once the leader was starved, lossy or on a thin
line, even if it kept the lead. Since a05bb6d it does so only if a source takes over in that time. Of the 47 `ailing` worlds with two encoders among
seeds 1 to 160, 17 failed before and 19 after (simulated): seed 13 had hidden 49 frames at the worst edge, and seed 44 four.

### Harnesses that were not merged

The real-process tests already share one judge of stalls, `GapJudge`. `ProcessCluster` shares its processes, addresses and folder with `Rig`, and what is
left differs: it sets nodes in memory, which can lie, beside real ones. The audit keeps its own network, clocks and timers, since a shared one would be a shared blind spot.

## The round on c470e3b

With the first fixes for the round before, and none yet for thin lines. **None of eight runs kept every promise.** The machine of 605 and 606 stalled
11,036 and 1,333 times for over 7 ms, and the others 3 to 55 times. Seed 600 was a rehearsal of 129 s on 13 virtual machines, whose eight edges had one
core each, with a relay's power cut and a region cut off.

| seed | missed of owed, both feeds | worst edge | worst skew, ms | breaches |
| --- | --- | --- | --- | --- |
| 600 | 2 of 87,787 | 1 | 7.7 | none |
| 601 | 196 of 547,622 | 63 | 19.7 | `window`, `window, through host stalls`, `skew`, `99.9%`, `takeover` |
| 602, SRT | 102 of 542,549 | 42 | 15.0 | `late waking`, `delay`, `window`, `window, through host stalls`, `99.9%`, `takeover` |
| 603, video | 275 of 513,558 | 72 | 6.9 | `99.9%`, `site`, `takeover` |
| 604, two encoders | 666 of 485,702 | 165 | 30.0 | `window`, `window, through host stalls`, `skew`, `false alarm`, `99.9%`, `site`, `spares`, `takeover`, `cut-over`, `recovery` |
| 605, chaos | 106 of 36,473 | 11 | 423.6 | `rtp`, `twins`, `late waking`, `viewers`, `delay`, `window, through host stalls`, `window`, `skew`, `skew, through host stalls`, `gap log`, `names`, `stall`, `report`, `99.9%, through host stalls`, `uplink` |
| 606, chaos, SRT | 0 of 36,474 | 0 | 125.0 | `hls names`, `delay`, `window, through host stalls`, `window`, `skew`, `gap log`, `health`, `skew, through host stalls`, `uplink` |
| 607, chaos, two encoders | 0 of 36,472 | 0 | 46.9 | `rtp`, `late waking`, `viewers`, `delay`, `window, through host stalls`, `skew`, `report`, `window` |
| 608, chaos, UDP | 1 of 36,472 | 1 | 115.2 | `window`, `gap log`, `delay`, `skew`, `uplink` |

The edges no longer ran early after a takeover, and no starved follower moved the stamp.

| what | the shortest sequence that shows it |
| --- | --- |
| Single frames 8 to 47 ms late, with no stall that the audit's timers saw | The edges logged `late` 9, 1, 74 and 6 times in 601, 603, 604 and 608, and 0, 3, 0 and 0 times in four runs of the round before. The main thread had not waited for a processor, so it blocked between its look at the clock and the write. Since fe55e18 a frame could be freed there; but the machines differed too |
| An SRT caller's backlog still left up to 2.2 s late | 602, as in 507 |
| An SRT input's first call was 19 and 39 ms late | 602, 606 |
| A gap of 137 frames with no picture skipped | 608: the encoder paused just after a starved leader had given way. 606: 115 |
| One frame left edges 115 ms apart | 608: the encoder resumed while the follower was starved. 606: 86 ms; 607: 36 |
| A starved leader kept the lead for 4.3 s, and ten edges lost up to 48 | 603 |

## The last round, on 3245e7f

New seeds, each made once. **None of twelve runs kept every promise, and the target was ten in a row.** In 702 and 707 the only breach is one frame that was
late as its host stalled. The machine of 701 stalled 4,036 times for over 7 ms, those of 703, 711 and 712 between 150 and 412 times, and the others 16 to 82 times.

| seed | missed of owed, both feeds | worst edge | worst skew, ms | breaches |
| --- | --- | --- | --- | --- |
| 701 | 4,656 of 538,221 | 349 | 54.0 | `rtp`, `window, through host stalls`, `window`, `skew, through host stalls`, `names`, `gap log`, `stall`, `99.9%, through host stalls`, `99.9%`, `spares`, `takeover`, `delay`, `skew`, `site` |
| 702 | 26 of 552,699 | 5 | 7.1 | `window, through host stalls` |
| 703, IPv6 | 183 of 543,987 | 19 | 13.2 | `window, through host stalls`, `spares` |
| 704, two encoders | 69 of 487,048 | 12 | 15.9 | `rtp`, `window, through host stalls`, `window`, `cut-over` |
| 705, video | 90 of 513,631 | 19 | 7.7 | `window, through host stalls`, `spares`, `takeover` |
| 706, SRT | 134 of 538,066 | 33 | 20.7 | `delay`, `window, through host stalls`, `skew`, `99.9%`, `takeover`, `uplink` |
| 707, chaos | 2 of 36,474 | 1 | 16.5 | `window, through host stalls` |
| 708, chaos, SRT | 2 of 36,474 | 2 | 1015.6 | `order`, `content`, `rtp`, `viewers`, `delay`, `window`, `skew`, `names`, `gap log`, `report`, `99.9%`, `uplink` |
| 709, chaos, two encoders | 7 of 36,474 | 2 | 8.1 | `rtp`, `late waking`, `viewers`, `names`, `99.9%, through host stalls` |
| 710, chaos, UDP | 0 of 36,472 | 0 | 7.0 | `late waking`, `gap log`, `window, through host stalls`, `names`, `stall` |
| 711, chaos | 0 of 36,472 | 0 | 9.0 | `rtp`, `viewers`, `window, through host stalls`, `window`, `gap log`, `report` |
| 712, chaos | 11 of 36,472 | 3 | 9.3 | `window, through host stalls`, `window`, `stall`, `99.9%, through host stalls` |

In 702 to 706 the edges missed 502 of 2,635,431 frames, and 385 of those as their host stalled. None of the following is mended.

| what | the shortest sequence that shows it |
| --- | --- |
| **Four edges played a frame that was not the encoder's** | 708, at 132.74 s: the leader, in a split, lost a multiple of 16 packets with a frame's start, before its SRT caller. It noticed the break 0.3 s later. The frame is probably spliced |
| **Eleven edges played three pictures again, a second late** | 708, at 60.5 s: the encoder stuttered and the leader's input was damaged. The sources then began three epochs in 23 ms |
| 26 pictures were skipped with no gap | 710: the leader restarted while the encoder stuttered and the other source was starved |
| An edge played a lower epoch after its own restart | 709, 710: in 709 it had been on the other source's epoch just before |
| The RTP stamp or sequence left the encoder's, and HLS lost up to 22 frames | 704, 708, 709, 711 |
| An SRT input's call was 18 to 20 ms late, and in a split the two sides were up to 20.7 ms apart | 706 |
| A source sent 120 Mbps for a second, with an `uplink` of 100 | 706, 708 |
| A thin or starved leader cost the edge behind 300 ms of queue 13 to 42 frames | 701, 705, 706. The edges on thin lines no longer broke this promise |
| A cut-over passed a keyframe that was 0.52 s in | 704, at one edge, as a split ended |
| Reports differed from the decoders by 3 to 33 frames | 708, 711 |

Not traced: `late waking` in 709 and 710, `stall` in 710 and 712, and what followed the stalls at 28 s in 701. The edges logged `late` 1 to 36 times a run, 701 aside, about in
step with their machines' stalls. So the 74 of seed 604 did not recur; whether 067d49d or the machine is the reason is not known.

### On 67 machines

Seed 765, for 237 s: 60 edges with one core each, four relays and two sources with four, and packets of at most 1,500 bytes. Round trips between regions were 90 to
360 ms, with 5% loss and no bursts. Besides the planned faults a relay lost power, and a region was cut off for 6 s. The machines were virtual, and true time was good to 1.4 ms.

| | main feed | second feed |
| --- | --- | --- |
| missed of owed | 2,266 of 748,847 | 2,732 of 755,795 |
| of those, as the host stalled | 2,103 | 2,375 |
| worst edge | 705 of 13,018 | 743 of 12,899 |
| worst site with two hosts | 1 | 49 |
| skew, p99 and most | 7.8 and 17.2 ms | 8.1 and 29.5 ms |

No frame was wrong, repeated or out of order. Four of the 60 machines had 4,176 of the 5,025 stalls, and 42 had under ten each. 66 frames were late, 62 of them in a stall
that our timer saw. A starved leader cost one edge 38 frames. That edge, earlier, had restarted behind a download. It then twice took its oscillator to have jumped, and refused
to play the second feed for over 10 s; its machine stalled 64 times in the run.

The `controls` breach is the audit's. `apply` edited the plan on one machine, and `apply --check` compared another machine's copy, so it rightly found three edges different.
Each machine now makes the same edit. That change has not been run on real machines.

## Short runs on cea8bba

The last change to the program landed after the round above had begun, so seven short runs followed. Seeds 804 to 806 had `--seconds 190`, and 806 also
`--only thin starve freeze kill split`. **One of the seven kept every promise.** Seed 708 is the earlier plan again, and the others are new.

| seed | missed of owed, both feeds | worst edge | worst skew, ms | breaches |
| --- | --- | --- | --- | --- |
| 708, chaos, SRT | 2 of 36,474 | 1 | 14.2 | `content`, `delay`, `window`, `window, through host stalls`, `gap log`, `report`, `uplink` |
| 801, chaos | 0 of 36,472 | 0 | 26.2 | `viewers`, `late waking`, `window, through host stalls`, `skew` |
| 802, chaos, two encoders | 1 of 36,472 | 1 | 8.0 | `gap log`, `health` |
| 803, chaos, UDP | 0 of 36,472 | 0 | 7.7 | `health` |
| 804 | 79 of 227,263 | 31 | 7.9 | `99.9%`, `takeover` |
| 805 | 2 of 228,561 | 2 | 7.7 | none |
| 806 | 20 of 210,031 | 4 | 8.6 | `spares` |

**The frame of 708 that was not the encoder's came again, at the same moment**, so `--seed 708 --chaos --input srt` has shown it in two runs of two. Its repeated
pictures did not come again. In 802 edges logged a gap of 169 with no picture skipped, and in 804 a starved leader cost the edge behind 300 ms of queue 20 frames. The rest were not traced.
