# One rig, and a net in CI

## The problem

Three redesigns were about to begin, and 444 scripts were the only record of many decisions. CI ran none of them: it ran only those
that are expected to fail. They stood on four rigs (`rig`, `desk`, `hosts` and `more`), of which the last patched the third from
outside. The cases and the audit each had a packet carrier and a clock shim, beside the lab's. Scripts began with `import *`, so no tool
could tell whether a name existed, and many began with 30 to 90 lines copied from another.

## What was chosen

**One package, `tests/rig`,** checked by `mypy --strict`. It has two halves, because the cases need two things. Most want a few nodes on
one loopback, with a firewall. About 70 want a namespace and a wrong clock for each host. Putting the first kind on the carrier would have
added delay and jitter to their paths, which changes their workload.

**The audit's carrier stayed,** since it already had NAT and IPv6, and its namespaces vanish with its process. The other's named
namespaces outlived a killed script. It gained what the cases used of the other: several lines for a host, a settable queue, bytes by
line, the share of packets carried late, and bursts drawn from the same generator, so that a seed's bursts come at the same times.
Reordering, duplication and corruption went, since no case asked for them. The cases keep addresses in 10.200/16, and the audit in
198.18/16: a node treats private addresses differently, so one range for both would have changed a workload.

**The audit's clock shim stayed,** and gained `gettimeofday`, the coarse and TAI clocks, and the rule that a packet which came before a
step keeps the earlier date.

**The lab keeps its own carrier and shim.** `lockstep-lab run` is for users. It needs no root, so it carries datagrams between sockets and
cannot use TUN devices, and it applies the same link model as the simulator, which is what makes the two comparable. It is also built on
the product's libraries, so the rig cannot use it and stay a black box. Its shim makes the date drift and translates timers, for the
lab's scenarios. The lab could only have used the rig's by asking users for root, a compiler and Python.

One script, `kick-off-source-uplink`, keeps a delay line of 20 lines of C. It has no jitter and the carrier has 2 ms, so moving it
would have changed its workload.

| | before | after |
| --- | --- | --- |
| case rigs | 4 | 1 |
| black-box carriers, and clock shims | 2, and 2 | 1, and 1 |
| pairs of places under `tests` that share six lines, by the letter | 374 | 51 |
| the same, by shape alone | 211 | 155 |

The counts are from one tool, before and after; it leaves out runs that stand in over eight places, of which there were 64, and are 2.
What is left is mostly two scripts on one bug that differ in a trigger, and plans that differ in a line. Folding those would hide what a
case does. The scripts are hardly shorter, because each now names its imports.

## Did the verdicts hold?

Every script ran on the released program and the new rig, 16 at once on six processors, while the machine's load rose from 36 to 113.
Its verdict and figures were compared with [the record](cases-of-e880e01e.md). Of the 447 mended cases, 434 passed. Each that differed ran
again beside the old rig's copy.

| case | new rig | old rig, at the same time |
| --- | --- | --- |
| `cut-off-source-stays-off-air` | failed 3 of 3; after the mend, passed 2 of 2 | passed 4 of 4 |
| `dropped-feed-loses-last-entries`, `lagging-takeover-rtp-jumps`, `lead-returns-in-a-burst`, `later-encoder-takes-over-late`, `held-edge-drops-earlier-epoch` | passed 2 of 2 | passed 2 of 2 |
| `slow-pictures-full-datagrams`, `thin-source-line` | passed 1 of 2 | passed 1 of 2 |
| `many-outputs-late` | passed 1 of 2 | passed 0 of 2 |
| `failed-apply-weakens-reloaded-plan` | could not judge, 2 of 2 | the same |
| `steady-tone-replays-pictures` | passed 3 of 5 | passed 5 of 5 |
| `healed-leader-costs-lag-twice` | passed 1 of 1 | passed 1 of 1 |
| `old-plans-rights-refused` | cannot judge without a build of f0c82e3 | the same |

**The first row was a mistake of mine.** The script's own `encode` looked like the rig's. But it began with the first frame that it was
given, where the rig's waits for that frame's time, and the script gave it the second half of a clip.

`steady-tone-replays-pictures` fails when a frame's last datagram is late: the picture is whole, and the tables after it are missing. Its
encoders are Python threads. With five copies on two processors, four of five runs on the new rig had such frames, and three of five on the
old, which played far fewer frames. So both rigs show it, but these runs cannot rule out that the new one shows it more often. The carrier now runs at real-time
priority, as the audit's always did, where the cases' ran at a niceness of -10.

Of the 74 open scripts and variants, 69 failed. Three that passed had passed in the record too. `programme-of-two-clocks-stalls` then
failed 2 of 2 on both rigs. `two-muxers-in-step-hls-loses-pictures` turns on a race of 25 ms, and failed 1 of 5 on the new rig and 2 of 5
on the old. The 23 scripts of the latest independent check had a rig whose `recount` began at 15 where this one begins at 0, for a PID
that opens without a payload. They fail in the same way on both, and all pass as control runs.

A short audit (`--edges 6 --mbps 4 --seconds 80`) ran on each rig, at a load of 20 to 40. Both reported late frames through the host's stalls, and
both the same refused `withdraw`. No whole audit was run on the new rig. `bench/reboots.py edges --rounds 1` gave returns of 1.43, 1.56 and
2.06 s before, and 1.48, 1.55 and 2.11 s after.

One more audit on the new rig, over IPv6, had twelve edges, a feed of 1 Mbps, and the faults that use the carrier and the shim: NAT
rebinding, thin uplinks, dropped large packets, lost lines and date steps. It missed none of 138,967 frames owed. It reported that
`withdraw` again, and that a revoked edge was still sent up to about 13 kB a second. The old rig reports the latter too at 1 Mbps, since
the limit is a twentieth of the feed.

Three things are slightly different. `control` now counts wherever it stands among the arguments. A case with a shaped feed now fails if a
node had exited before the script killed it, as all others did. And the carrier drops a packet that does not bear its line's address, in
the audit too.

## The set for CI

A rotating tenth of the cases was proposed. It would fail at random: in the run above, 11 mended cases failed that had passed in the record, with nothing
wrong in the rig, and most of them passed again later.
So the set is fixed, in `steady.txt`. The verdicts that name frames or delays were set aside by a search, the other 200 were read, and
then about 80 scripts in full. A case went in if it judges words, an exit
code, a file, or whether a decoder gets anything at all in a second or more, and if it waits for seconds where the product needs a fraction
of one. Left out were all that count frames, all on the carrier or in a browser, those that stage a race, and the doctor's, which
reports a busy host. That leaves 53, and none of the clocks' and few of the inputs' or sources', whose promises are about time.

| program | processors, each time with 4 busy loops and 14 cases at once | runs | passed |
| --- | --- | --- | --- |
| e880e01e | 2 | 2 | 53 and 53 |
| main, with the new wire and format 4 of the record | 2 | 2 | 52 and 52 |
| the same | 1 | 1 | 52 |

The one failure was the same each time, and was the net's first catch: `removed-file-after-renewal` looked for a file of format 3, and so
removed nothing. It now takes any format, and says so if there is no such file. In CI the set runs beside the compilers, at a niceness of -10.

## Found on the way

`tests/fuzz/run` did not build on e880e01e, because clang 19 refuses one `emplace()` that GCC and clang-tidy 22 accept. CI does not build
with that compiler, so it can break again unseen.
