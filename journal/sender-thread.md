# Threads for the port: sealing and sending, receiving and opening

## The problem

With [feeds on several threads](feeds-on-threads.md), what is left on the host's own thread limits a process. A study put that limit near 1.5 Gbps:
18% of a core for each Gbps that a relay receives, and 11% for each that it sends. The target was 163 feeds of 15 Mbps, or 2.4 Gbps.

`C` stands for `build/bench-cost --input bursty --loss 0.03 --seconds 10`. Figures are from 32 cores of an AMD EPYC virtual machine, with the variants run alternately, three times each.
Shares of the time come from timers around each stage of a turn, over 4 s. The timers and the switches are in [trials/port-stages.patch](trials/port-stages.patch), which is against `2519482c`.

## What was built

- **Sending.** The host's thread numbers datagrams and lays them out in a batch. `SealingSender` seals and sends the batch, on the host's thread or on its own.
  The ciphers and the `UdpSender`, with its sidings, belong to the thread while any batch is queued, so there is one path and one order.
  The host queues nothing behind a batch that is 5 ms old, which is half of what `RateCap` may save up. So a slow sender cannot turn paced turns into one burst.
- **Receiving.** `OpeningReceiver` reads the socket every 0.5 ms and opens datagrams with copies of the keys, which the host lends it for a second at a time.
  The host still checks the replay window, and that the session is the one whose key was used.
- **Both threads start when first needed**, and are used only while turns and the threads' own work take over 60% of the time. The receiver also needs 20,000 datagrams a second.
- **A packet finds its feed by its tag.** It took four searches by name.
- **A feed's queue points at a datagram** that will last the turn, where it copied it. The receiving thread's all do. Of those that the host reads itself, the last batch does, which is all of them at a small load.

## What each change gained

`C --system lockstep --mbps 15 --edges 1 --feeds 100`, which is 1.5 Gbps. Shares of the time of the host's thread, in %:

| | none of the threads, pointers or prefetching | all |
| --- | --- | --- |
| frames missed at the worst feed, of 600 | 600, 600, 600 | 248, **0, 0** |
| the relay's output, Mbps | 1,025 to 1,093 | 1,637 to 1,693 |
| relay: reading | 22.5, 21.1, 20.9 | 5.5, 6.5, 5.2 |
| relay: sending | 22.8, 22.5, 22.1 | 11.5, 10.6, 9.1 |
| relay: idle | 36, 39, 40 | 66, 69, 71 |
| source: sending | 32.0, 32.3, 31.5 | 16.7, 14.0, 14.1 |
| edge: reading | 13.3, 12.9, 13.1 | 4.4, 3.7, 3.9 |
| CPU of the whole source, % of a core | 295, 296, 284 | 330, 281, 284 |

The control's relay and edge carried only two thirds as much, since the edge gave feeds up. In the run that missed 248, the virtual machine waited 50 s in all for its processors, and in the others 37 and 40.

The changes were not all timed apart, but they fall in different stages:

| change | stage | before | after |
| --- | --- | --- | --- |
| feeds by tag | relay's reading, 100 feeds | 32.4, 24.1, 25.4 | 23.0, 21.3, 20.0 |
| the receiving thread, with pointers | relay's reading, 163 feeds | 31.9, 32.7, 35.4 | 9.9, 10.7, 10.3 |
| prefetching symbols two ahead as they are laid out | source's sending, 163 feeds, with the thread | 28.2, 21.3, 23.1 | 23.4, 28.3, 26.1 |

## Small loads

These are from four shared cores of an Intel Xeon, with `C --mbps 8 --feeds 16 --seconds 8`. The machine was busy, and most runs missed one to three frames. In the one that was traced, the edge woke too late.

| a relay's CPU, % of a core | |
| --- | --- |
| two edges, as built, which starts no thread here | 11.6, 10.5 |
| the same with both threads forced on | 13.8, 14.0 |
| libsrt, in a run of its own | 56.2 |
| one edge, with pointers; with copies, side by side | 9.4, 9.1; 9.5, 9.3 |

So the threads cost a small relay about a quarter more, which is why they wait for load. Pointers save it about 2%, which is within the noise.
The ratio to libsrt is 0.19 to 0.21 here. [A quiet machine's](feeds-floor.md) is the one to go by.

**A relay with 400 children was not measured.** On those cores the benchmark held up all 400 stand-ins. It keeps that relay to one core, so no thread would start, and nothing here should bring it from 2.6 times its floor to 2.0.

## 163 feeds are not whole

No run with 163 feeds was whole, in any variant. The relay's thread is then idle for 57 to 61% of the time and the source's for 26%, but for one run in which both were nearly full.
**The edge is the limit.** It gives feeds up from its first seconds. I did not trace whether its processor or its line's meter decides that: an edge with 16 feeds also logs `gave way to other feeds` as it starts. With only 100 feeds its thread spends 26% on what follows the jobs, which is mostly accounting for each frame played,
26% on the jobs and 6 to 8% on chores. Reading is 4%.

## Options that were not taken

| option | why not |
| --- | --- |
| Hand over any batch above some size | One feed to 60 edges makes large batches at a tenth of a core, and would pay for a thread that it does not need |
| Send small batches on the host's thread while the other is in use | A card picks its queue by the processor, so a peer's datagrams could pass each other in every turn. Not tried |
| Open datagrams in jobs | The system call stays on the host's thread, and by `perf` it costs as much as opening does (2.8% of a relay each, before it skipped signatures). One source's datagrams share one key, too. Not tried |
| Read the socket in a job, beside the feeds' | Every datagram would wait one more turn. Not tried |
| Seal straight from a symbol, with no copy | The symbol would have to outlive the turn, in which the next jobs may free it. Not tried |
| Open straight into the batch | It saves a copy of bytes that are in the nearest cache, on a thread that has time. Not tried |

So a relay still copies each byte twice beside the kernel's copies, into its store and into a batch, and a third time while its receiving thread is in use.

## Wrong guesses

- I took the relay's thread for the limit, as the study had. The edge's filled first.
- I expected prefetching to speed the source's sending up. At 163 feeds it showed no gain, so it was taken out again. The figures above have it.
- A copy of one small structure for each datagram took 4.6% of a relay by `perf`. It read two fresh stores as one, and so waited for all the stores before them. `next()` now returns a pointer.
- Pairs of runs on four shared cores all missed frames, libsrt's too, and gave no usable figure.

## Checked

ThreadSanitizer reports nothing on the tests of both classes, which change threads at random. With both threads forced on, `hosts/upgrade-on-air.py` and `hosts/failed-upgrade-plays-on.py` lose no frame.
No real card was tried, and no shaped line with the threads in use.
