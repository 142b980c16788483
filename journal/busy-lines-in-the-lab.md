# Busy lines in the lab

## The problem

The lab's network lost and delayed packets, but had no queue that anything else could fill. One TCP
download on a real edge's line put sites over 100 ms apart, and no scenario could show it.

## How a download is modelled

| option | verdict |
| --- | --- |
| a scripted sawtooth of delay (`found/sawtooth-9.7`) | Kept as a scenario. It takes no room on the line, drops nothing, and cannot answer to what Lockstep sends, so it cannot show whether the feed starves a download or yields to it. |
| the kernel's TCP | Needs root, and cannot run in virtual time. |
| CUBIC by segments, through the lab's own queues (e1f1197) | **Chosen.** One class serves `sim` and `run`. It leaves out retransmission, since a new segment loads the line as a repeated one does. |

## The model against the kernel

`bench/busy-line/kernel.py` at b31c0dd (since removed) made three namespaces: a 40 ms round trip held by
a small forwarder, a `tbf` queue, and Linux 7.3's CUBIC. Each figure is one run of 120 s on a shared,
loaded 32-core virtual machine. Queue delays are the 5th, 50th and 95th percentiles of probes.

A download alone:

| line, queue | kernel, Mbps | model | kernel's queue, ms | model's |
| --- | --- | --- | --- | --- |
| 20 Mbps, 50 ms | 19.1 | 19.3 | 24.8 / 41.7 / 48.9 | 25.4 / 39.3 / 49.5 |
| 30 Mbps, 100 ms | 28.6 | 28.9 | 61.2 / 78.9 / 98.0 | 61.7 / 79.4 / 98.7 |
| 20 Mbps, 300 ms | 19.1 | 19.3 | 204.2 / 250.8 / 297.3 | 204.4 / 251.4 / 297.6 |

Beside an 8 Mbps feed to an edge on that line. Skew is p99 against an edge next to the source. The simulated
figures are the median and the worst of five seeds, with a synthetic feed where the real one was H.264.

| line, queue | clock | download: kernel | simulated | skew, ms: kernel | simulated |
| --- | --- | --- | --- | --- | --- |
| 20 Mbps, 50 ms | f25bca8's | 10.8 | 11.1 | 13.6 | 2.7, 5.0 |
| 30 Mbps, 100 ms | f25bca8's | 20.4 | 20.7 | 9.8 | 7.4, 16.6 |
| 20 Mbps, 300 ms | f25bca8's | 10.8 | 11.0 | 32.5 | 26.2, 34.2 |
| 20 Mbps, 50 ms | floors (e96e0f0) | 10.8 | 11.0 | 0.4 | 0.04, 0.05 |
| 30 Mbps, 100 ms | floors | 20.4 | 20.7 | 0.4 | 0.05, 0.06 |
| 20 Mbps, 300 ms | floors | 10.4 | 10.6 | 0.4 | 0.04, 0.05 |

So rates agree within 3%. The old clock's fault shows in both, but behind the shortest queue the one real run
was almost three times the worst simulated seed, and I did not find out why. The new clock holds in both. Its
worst single frames on the kernel were 1.3 to 6.1 ms apart, on a machine whose load was 15 to 25.

On `shared-lines` the model's ten downloads make 228.5 Mbps, where the kernel's had made 232.

## Random worlds

- **A download between two nodes would not do.** Their paths lose 0.5 to 10%, which holds CUBIC far below
  any line's rate. So a download may also come from a server outside the scenario, over a clean path.
- **Troubles are drawn from one budget**: the latency less two long hops, a large keyframe and ten mean
  jitters. Drawn freely, a 300 ms queue, a 650 ms dropout and a far relay would add up to more than 1.2 s.
- **A line is full both ways only at a node that never restarts.** No design can find the time there.
- The new troubles have a random stream of their own, so `--plain-lines` gives each seed's old world.

At e96e0f0, 43 of `mixed` 1 to 60 kept every promise. Leaving out one trouble at a time, heavy jitter caused
most of the rest, then policers and varying rates at an edge. None of the missed frames lacked a path.

## Whether a missed frame had a path

The checker finds the earliest arrival over all chains of lines, for a courier who knows every fault and
meets no queue and no random loss. I chose that over a likelier model so that "no path" is a proof. The price is
that it says nothing about frames lost for want of capacity.

## Speed

The simulator's profile is flat: the lab's own code is about an eighth of it, and no function passes 6%.
Prefetching the next packet moved its cache misses elsewhere and gained nothing that I could measure, so it
was dropped. Ninety minutes of `whole-match` take the checker 297 MB, and 2.4 s to judge (with made-up
outputs, none missed). That is why `run` gives it a thread of its own: under a lock, each minute's report
would have held up the encoder.
