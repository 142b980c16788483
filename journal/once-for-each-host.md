# What each further feed costs a host

**The problem.** Each feed keeps its own clock and measures its own paths. The aim was that an edge with eight feeds sends at most 1.5 times the packets
of one with a single feed. **It sends 3.1 times as many.** The designs below were not built, since known wrong answers came before speed work.

## What an edge sends

Simulated, one seed: `tournament`'s paths with no fault, 30 edges, five relays and feeds of 1 Mbps. Each figure is for one edge and second, over 20 s.

| | one feed | eight feeds | eight, [once edges measured each other again](bugs/edges-with-rights-lose-their-mesh.md) |
| --- | --- | --- | --- |
| messages: clock probes | 36.5 | 104.2 | 275.2 |
| orders | 18.0 | 157.4 | 157.6 |
| suppliers' probes | 17.4 | 143.2 | 142.9 |
| reports | 1.6 | 12.1 | 12.0 |
| packets that hold only clock probes | 36.5 | 61.9 | 148.8 |
| that hold orders or suppliers' probes | 35.4 | 67.2 | 67.2 |
| that hold reports | 1.6 | 9.5 | 10.8 |
| **all packets** | **74.1** | **138.5** | **226.9** |
| kbit | 71 | 292 | 433 |

[Bundles](routes.md) already serve orders and suppliers' probes well. They serve the clocks badly: the feeds share a beat of 90 ms, but each draws by chance
the beats on which it probes a peer, so a packet holds under two probes. The middle column looked nearly good enough only because of a bug.

## Where the fixed cost goes

One profile of that world, before the fix, with eight feeds of 0.3 Mbps and 5 fps, so that frames cost little. The shares are of the whole simulator, over all roles.

| | share |
| --- | --- |
| the puller's tick, of which a third is planning | 19% |
| telemetry's tick, of which a third is building the node's status | 10% |
| the clock's probes and reviews; more since the fix | 9% |
| sharing out the downlinks | 5% |

The whole came to about 0.2% of a core for each host and feed. A real edge with 32 feeds of 2 Mbps, one relay and one other edge took 1.2% for each, in one run
on a shared machine. No function of the clock was among the 30 dearest of any role there.

## Designs

| design | judgement, by reading |
| --- | --- |
| One timeline and one solver for feeds with the same sources | The lead is taken feed by feed, so two sources could each solve a part of one mesh for good. A source also moves a feed's time by that feed's encoder |
| One `PeerClock` for each host and path | It would save the bytes too. But a path's bias is learned from one feed's mesh, and a wrong mapping looks like a jump of the oscillator. So one feed could unlock the others |
| Each feed keeps its clock, and all probe a path at the same instants | It changes no rule and shares no state. **Try this first.** We calculate about 115 packets, or 1.55 times |

For the last: let beat *n* fall at 130 *n* ms plus up to four ticks, by a hash of *n*, so that it keeps no step with frames. Probe a settled path on every first, second or fourth
beat, at a phase that follows from the path. To get under 1.5, the intervals of orders must also be multiples of each other; they now follow each feed's gathering.
