# Wakings, threads and a standby's memory

## The problem

Four figures were furthest from their aims. A source of one feed to 60 edges took 3.5 times libsrt's time. Threads cost a source and an edge of 16 feeds 11 to 19%.
163 feeds of 15 Mbps had never been whole in one process. And a source in `package` had 1,190 to 1,490 MB, for an aim of 700.

`C` is `bench-cost --system lockstep --input bursty --loss 0.03`. Profiles are by `perf`, on five cores of a busy Xeon.

| case | what the profile showed |
| --- | --- |
| source, `C --edges 60` | Its thread woke 994 times a second, and 391 with one edge. Waiting was 15% of it and sending 8%; signing and digests together were 8% |
| edge, `C --edges 1 --feeds 40 --mbps 15` | What only its own thread could do took 22% of a core, so 90% at 163 feeds. A third of that was cueing, and a quarter writing |
| source, the same | Input 38%, Ed25519 13%, SHA-256 8%, sending 9%. No function of ours had over 2% |
| standby, with 20 such feeds | Input 44%, and the leader's frames 23%, of which 8% is their digests and 2% naming them again |

## What each change gained

Builds ran side by side on 32 quiet cores of an AMD EPYC, three times, with the cores dealt round. Each figure is over that of the build before. Builds that differ in nothing that matters were up to 6% apart.

| change | case | source | relay | edge | verdict |
| --- | --- | --- | --- | --- | --- |
| [signatures by tables](signatures-by-tables.md); one run on the Xeon | 16 feeds | 0.98 | 0.99 | **0.75** | Taken |
| a server rests after its wait, not before | 60 edges | **0.85, 0.81, 0.84** | 0.94, 0.96, 0.96 | 0.96, 0.98, 0.95 | Taken. Edges do not rest, so their figures show the noise |
| jobs that take under a third of a core wake no thread | 16 feeds | 0.90, 0.99, 1.03 | 1.01, 1.03, 1.07 | 0.88, 0.91, 0.98 | Taken. Memory fell by 5% and 13% |
| each thread begins at its own place among the jobs | 48 feeds and a standby | 1.00, 1.02, 0.99 | 1.01, 1.06, 1.00 | 0.99, 1.01, 0.97 | [Not taken](trials/home-threads.patch) |
| an edge cues its frames in the feed's job | the same, over the relay of its run | | | **1.11, 1.08, 1.09** | Taken all the same, since it frees the thread that fills first |
| frames are packed and assembled in buffers that are used again | the same | 1.03, 0.96, 1.01 | | 1.01, 0.97, 1.00 | [Not taken](trials/reused-buffers.patch) |
| huge pages, over the run before | the same; two runs | 0.94, 0.97 | 0.94, 0.95 | 0.96, 0.98 | Not taken, [as before](feeds-floor.md). The third run stalled |
| `threads = 4`, likewise | the same | 0.88, 0.94 | 0.99, 1.07 | 0.86, 0.92 | It led to the next |
| one thread for each third of a core that the jobs take | the same; two runs | **0.89, 0.91** | 0.95, 1.03 | **0.82, 0.83** | Taken, though the source had 10% and 4% more memory. The third run stalled, and both builds broke promises |
| a standby keeps the leader's frames without their bytes; one run each on the Xeon | 16 feeds of 15 Mbps | 0.99, and **0.86 of the memory** | | | Taken |
| a leader with slack lets arrivals wait 5 ms, not 1 | 60 edges | **0.83, 0.79, 0.83** | | | [Not taken](trials/leaders-patience.patch) |

**The rest.** A server rests for twice its turn's length, so that a busy one works in batches. It slept for that, and then waited again, so even a turn of 50 µs cost two wakings.

**The leader's patience** adds up to 4 ms to each repair for a relay. In 30 simulated `mixed` worlds, from 9800001, the wire was the same, but 10 frames were missed in three worlds where 8 had been in one.
That may well be chance. But no cycle is to be saved at the cost of a frame, and the row would be missed by far either way. A sweep of a thousand worlds would settle it.

**Cues in jobs.** Playout had been left on the host's thread since a channel is shared by all feeds. Without one, and once its lanes exist, a feed's outputs share nothing, and other threads write to them already.
An edge with a channel, or with one processor, cues as before. So does the simulator, whose one checker takes all feeds' frames: only tests on real processes take the new way.

**The leader's frames.** A takeover asks only for their size, the size of their pictures and their stamps. A search for `bytes` found the first two. The third hid in a template, and reading found it.
46 simulated worlds of `takeover` and `splits` wrote the same reports before and after, byte for byte.

## All together

`d7c93e98` and `bda4adf0` ran alternately, three times. The later one has other work too, such as one meter for each path. That machine's speed drifted by a third, and it often stalled. libsrt was not installed on it.

| % of a core: source, relay, edge | `d7c93e98` | `bda4adf0` |
| --- | --- | --- |
| `C --edges 2 --feeds 16` | 44.3, 14.0, 34.7; 37.6, 11.9, 29.9; 36.7, 11.5, 27.2 | 26.3, 9.2, 16.5; 26.6, 9.1, 16.4; 35.6, 12.2, 21.1 |
| `C --edges 60` | 10.5, 13.4, 4.0; 8.8, 11.9, 3.6; 8.4, 10.5, 3.3 | 5.6, 8.2, 2.5; 5.6, 8.2, 2.5; 7.3, 10.7, 3.2 |
| `C --mbps 15 --edges 1 --feeds 163`: missed at the worst feed, of 420 | 420; 420; 420 | 150; **0; 0** |
| `C --edges 2 --stand-ins 400 --segmenter device`: times the floor | 2.26, once, on another stalling machine | **1.77; 1.79; 1.90**, and all 400 were whole |

Over the relay of the same run, which takes the drift out, the source of 16 feeds fell to 0.91 and its edge to 0.73. With 60 edges the source fell to 0.88, and an edge did not move.

163 feeds were also whole twice on a quiet machine, with the first five changes of the table. Source, relay and edge then took 3.9, 1.5 and 2.8 cores. No run was measured for longer than 7 s.
In their first two seconds about half of the feeds logged `gave way to other feeds`. The edge did not blame its processor, so that is the line's meter; why it finds a limit was not traced.

## Wrong guesses

- That threads cost what they do because a feed moves between them. Keeping it with one gained nothing, in time or in memory. Having fewer did.
- That frames' passing buffers were a third of a source's memory. A profile of page faults said so, but it names who first touches a page, and not who keeps it.
- That threads' heaps wasted most of the rest. With four threads the memory fell by only 8%.

## What stands in the way

| aim | what is left |
| --- | --- |
| a source of 16 feeds at 0.5 of libsrt | By two profiles, input costs about 50 µs a frame and 4.5 µs a datagram on the Xeon, in state that five parts keep apart. Signatures, digests and the kernel are a third. An index of packets [would gain perhaps 5%](feeds-floor.md#why-there-is-no-index-of-packets), and was not built |
| a source of one feed at 1.0 | It wakes for the probes and reports of all edges, where libsrt's source knows of one gateway. With one edge it still takes over half as much |
| a relay of 60 edges at 0.12 | Sealing is 14% of it, the copy before that 7%, and the kernel's sending 28%. It would have to lose a quarter |
| an edge of one feed at 0.5 | It wakes 160 times a second, and its second thread 60 times, each time with a cold cache |
| 700 MB | In seconds of its feeds, calculated, a standby holds 2.5 of its own frames, about 1.7 of symbols and 1.7 in two logs of packets. That is 540 MB in `package` before the allocator rounds anything up. The two logs nearly always hold the same packets |
