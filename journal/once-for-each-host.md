# What each further feed costs a host

**The problem.** Each feed keeps its own clock and measures its own paths. The aim was that an edge with eight feeds sends at most 1.5 times the packets
of one with a single feed. **It sends 3.1 times as many.** A trial reached 1.51, and was taken out again since a fault test failed with it.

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
| Each feed keeps its clock, and all probe a path at the same instants | It changes no rule and shares no state. **Tried, below.** The other two were not built |

## One beat for all feeds

[The trial](trials/one-beat-for-all-feeds.patch) derives the instants from the oscillator and the path. A host with one feed does not use it, and that world's summary came out the same.

| with eight feeds, one seed | an edge's packets | over one feed | its orders | its kbit | a relay's packets | the source's |
| --- | --- | --- | --- | --- | --- | --- |
| before | 226.9 | 3.06 | 158 | 433 | 7,727 | 7,334 |
| **the beat** | 111.9 | 1.51 | 157 | 389 | 7,491 | 7,146 |
| and [orders' intervals that divide each other](trials/nested-order-grids.patch) | 110.4 | 1.49 | 187 | 406 | 7,492 | 7,136 |

The last meets the aim, but lost: it makes a fifth more orders to save one packet in a hundred. We had guessed that unlike intervals kept many orders apart.

The beat did the clocks no harm that these runs could show. All but the first had a light second feed added, and the same seeds broke a promise before and after.

| simulated | skew at most, ms: before | after | missed in all: before | after |
| --- | --- | --- | --- | --- |
| `match-day`, 60 s | 2.55, 1.48, 2.87 | 2.46, 1.50, 3.26 | 0, 0, 0 | 0, 0, 0 |
| `clocks`, with light feeds and four edges in each region | 4.06, 4.89 | 3.79, 4.77 | 0, 0 | 0, 0 |
| `takeover` | 1.94 | 2.01 | 0 | 0 |
| `shared-lines` | 2.13, 2.28 | 2.52, 2.13 | 5, 0 | 3, 0 |
| `found/jitter-30` | 4.46, 4.05, 6.91 | 5.18, 5.44, 3.64 | 0, 2, 0 | 0, 3, 0 |
| `found/restart-behind-download` | 0.37, 0.36, 0.53 | 0.42, 0.44, 0.51 | 20, 36, 62 | 19, 67, 34 |

Real processes were not timed.

**Why it is out.** With it `Scenarios.ManyFeedsOnScarceLinesStayExact` fails: in `feeds` world 9500002, an edge whose line is throttled misses 33 frames of feeds that fit, and none without it.
Of 26 such worlds with neighbouring seeds, 16 kept every promise without the beat and 15 with it, and 2,723 and 3,565 frames were missed.
The cause was not traced. It may be chance, as any change of timing moves such worlds, or the larger bundles may fare worse on a full line. No packet is saved at the cost of a frame.
