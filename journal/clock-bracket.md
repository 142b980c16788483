# Wrong clocks in random worlds

All figures are simulated.

## The problem

At `90a684c`, 34 of 20,000 random worlds (`mixed` and `takeover`, 100001 to 110000) had early, late or skewed frames. We printed each
link's true error beside what it claimed. Three of the first row and some of the last were sorted by their logs alone.

| cause | worlds | rule |
| --- | --- | --- |
| After a restart, two paths made the same wrong guess of the clear direction | 10: 101612, 103204, 105527, 105614, 105921, 107461, 109665, 100698, 102745, 109344 | All paths are judged together |
| Heavy jitter hid the floor of the path that carries the feed, or bent a link's rate | 7: 101964, 102196, 104913, 106489, 108967, 102298, 105061 | A link's doubt grows with the square of its jitter |
| The best of a peer's paths changed, and they were uneven in opposite ways | 4: 102029, 104747, 107158, 109004 | They are averaged |
| A source gave up waiting, and led unlocked | 2: 101082, 108726 | It still may, but states its error |
| Edges with one or two long, uneven links | 4: 101675, 107191, 107246, 106135 | None; see below |
| A frame or two, played late within the window, just after a new source began a few ms off | 7: 106913, 100331, 100898, 105181, 105692, 106567, 107397 | None of its own |

## One judgement for all paths

Asking two paths to agree was no check, because all paths share the node's line. Each path also saw only its own jitter, and took
that for a wandering queue. `Bracket` pools the bounds that all packets set, and asks which end they keep returning to.

We recorded the bounds of 750 restarts behind busy lines with all guessing turned off, and tried rules on the recordings.
"Heavy" is a remembered jitter of 8 ms or more. Every rule also takes the middle of a gap under 6 ms (first two rows) or 8 ms. A return is a slot of 100 ms with a packet near the bound.

| rule | 423 calm: fixed in 1 s; over 6 ms wrong | 327 heavy: fixed in 3 s; over 6 ms wrong |
| --- | --- | --- |
| only when the gap is under 6 ms | 83; 0 | 118; 0 |
| 7 returns, within 2 ms and a tenth of the jitter; 5 if memory agrees | 365; 2 | 285; 44 |
| 7 returns within 2 ms | 355; 0 | 218; 0 |
| the same, and they may be a fifth of all slots, not a third | 355; 0 | 237; 3 |
| **7 returns within 2 ms, or 12 within 4** (tried as 11) | 355; 0 | 240; 2 |

A tolerance that grows with jitter is what made the old rule wrong: jitter should cost time, not accuracy. The peers' memory of
the queue no longer shortens the proof. It decides when both directions are calm, and triples the proof for a direction that was full.

On 300 generated worlds in which the source, or two edges at once, restart behind a busy line, a third of them with 5 to 30 ms of jitter:

| | early, late or skewed | over the gate | worst skew, ms | slow to recover: calm, heavy | frames missed: calm, heavy |
| --- | --- | --- | --- | --- | --- |
| `90a684c` | 19 | 10 | 147 | 14 of 191, 63 of 109 | 3,068, 22,102 |
| the bracket only tells each path where to look | 8 | 2 | 26 | 32, 82 | 5,686, 31,283 |
| it locks the node itself (`dcb423d`) | 8 | 5 | 31 | 20, 78 | 1,627, 26,224 |
| and the three rules below (`67720f8`) | 1 | 0 | 14 | 22, 82 | 1,890, 22,291 |
| with no note of which paths were guessed | 4 | 1 | 29 | 21, 75 | 1,596, 23,716 |

The last two rows also have other changes to the protocol in them, which reshuffle the dice. In the last, three sources led unlocked,
14 to 29 ms off, and one edge with two peers and heavy jitter locked 28 ms wrong on the bracket's judgement.
Waiting costs about 20 more slow recoveries; we took that, since skew is a gate.

## Poor solutions

What the bracket left came from the solver.

- A link that both ends report was taken from the one with the lower index, even if that end was still searching. Now the surer end counts.
- A new path between two restarted edges held both of their queues, and alone settled them. A node that started behind a queue now
  believes a new path only when two locked clocks agree with it.
- No node may supply more than a third of the weight that holds another, so a node with one good link and one bad goes mostly by the bad.
  We kept that guard against liars. Such a solution states a large error, and a difference within that error is now closed at 1 ms a second, never stepped.

## What it costs elsewhere

Before is `90a684c`; after is `67720f8`, or `420b288` for the last two rows. Cells are median / worst. Large scenarios ran at 0.2 or 0.3 Mbps.
All runs kept every promise, and one frame was missed, in `shared-lines` after.

| scenario, seeds | worst frame's skew before, ms | after | all playing before, s | after |
| --- | --- | --- | --- | --- |
| `shared-lines`, 3 | 2.0 / 2.1 | 2.2 / 2.3 | 4.1 / 4.3 | 3.8 / 4.1 |
| `tournament`, 6 | 1.5 / 2.6 | 1.5 / 2.6 | 3.9 / 4.5 | 4.1 / 4.3 |
| `clocks`, 3 | 3.0 / 3.9 | 3.3 / 4.0 | 4.3 / 4.4 | 4.2 / 4.7 |
| `lopsided`, 3 | 1.5 / 1.5 | 1.4 / 1.6 | 4.1 / 4.3 | 4.2 / 4.7 |
| `thin-restart`, 8 | 1.8 / 4.6 | 1.9 / 5.1 | 4.8 / 5.6 | 5.2 / 5.6 |
| `found/sawtooth-9.7`, 3 | 0.9 / 0.9 | 0.8 / 1.0 | 2.7 / 3.0 | 2.5 / 2.9 |
| `found/drift-swing`, 4 | 2.5 / 2.9 | 2.9 / 3.5 | 4.2 / 4.4 | 4.0 / 4.1 |
| `found/jitter-30`, 4 | 4.2 / 4.4 | 3.9 / 4.3 | 5.1 / 5.8 | 5.3 / 5.5 |
| `firewalled`, 3 | 10.5 / 10.8 | 11.2 / 11.3 | 6.0 / 6.1 | 6.0 / 6.5 |
| `cut-off`, 1 | 6.9 | 6.9 | 4.3 | 3.9 |

`thin-restart` is slow at its cold start, not at its restart. The edges' catch-up fills their lines, so their links to each other are
up to 28 ms wrong and not believed, and the solver waits for them.

## Not mended

**An edge that fills its own clear direction.** In `takeover` 120597 an edge restarts behind an upload on a line of 2 Mbps, and waited
16 s in one build and under 3 in another. We think that its own catch-up fills the other direction. Not asking for the feed until it is locked is untried.

**Long single links.** Two edges, each with one link of 330 ms that is 5% uneven the opposite way, are 16.5 ms apart on a perfect
network. They state 15 to 25 ms. So does every such edge whose path happens to be even, so waiting would keep all of them dark for good.

**A jump of the oscillator.** A machine that stops together with its clock has no local sign of it, and its next deadline may come before
any packet. A jump forward looks like a stall until a packet meets its floor, so holding playout would cost frames after every stall.
We built neither.
