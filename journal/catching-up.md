# Catching up, and whom to blame

This describes the one-parent design. [suppliers.md](suppliers.md), [line-capacity.md](line-capacity.md) and [uplink.md](uplink.md) say what replaced it.

## The problem

At `15f8ef8`, 46 of the `mixed` worlds 2001 to 3000 broke a promise, and 2,049 frames were missed. Changes of
address ([address-change.md](address-change.md)) broke the most worlds, but a few collapses lost most of the
frames. They had one shape: a link fell behind, and what the node then did kept it behind.

All figures are simulated. Each fault was forced, with `--set`, on many `mixed` worlds cut to 6 to 10 s:

| name | what is forced |
| --- | --- |
| lone | on the 46 worlds of seeds 1 to 1000 with one relay, that relay fails |
| hard | every edge's downlink is three feeds, and the busiest relay is killed, cut, degraded or throttled |
| thin | a 4 Mbps feed, downlinks of 1.7 feeds, and a third of the edges restart |
| thaw | the same links, and the source is away for 1.3 to 3 s |

One collapse outweighs all the rest of a sweep, so totals that differ by less than about three times are noise.
We also counted the worlds that kept every promise, and read the traces.

## An edge with one relay

With no standby it had no reserve and nobody to hedge at. It now keeps the reserve for the source, and asks
the source for a hole that the relay has let run too late (`cb308a2`). The source is still not kept warm, and
serves these requests only from what its relays leave.

| lone: frames missed | killed | drained | cut from the source | 60% loss from the source |
| --- | --- | --- | --- | --- |
| before (`df7b712`) | 64 | 135 | 81 | 981 |
| with the source to fall back on | 0 | 16 | 2 | 48 |
| and all below (`3f4d264`) | 0 | 0 | 0 | 7 |

The 16 were edges that stayed with a draining relay to its end; they now go to the source. With no fault,
the reserve takes the wire of these worlds from 1.39 to 1.44, and the source from 1.26 feeds to 1.30 (1.8 at most).

## A link that is behind

| step | hard: missed (seeds 1 to 130) | thin: worlds kept of 30; missed |
| --- | --- | --- |
| `15f8ef8` | 2,986 | 1; 4,686 |
| fall back on the source | 442 | 1; 5,908 |
| no reserve while behind; hedge 200 ms ahead | 33 | not run |
| ration parity; thin only if not gaining | 80 | 9; 3,736 |
| share the downlink | 10 | 19; 282 |
| a head start by the room on the link (`3cb3c6f`, `cb308a2`) | 3, over 200 seeds | 36 of 40; 4 |

The last 4 were frames due within 2 ms of the kill itself.

- **The reserve.** In a catch-up every symbol is past the time wished for it, so each few were guarded at once,
  at three times their size, with plenty of time left to ask.
- **Rationing.** At the last chance a lone symbol takes three rows, so a link of three feeds never gained. A link
  that is behind now earns a row for every four symbols. One for two was no better.
- **Thin by the clock.** 700 ms behind meant skipping frames, even on a link that was gaining. With the old rule
  put back, *thin* kept 6 of 40 against 21.
- **Two senders, one downlink.** This was the largest, and we had not guessed it. Parent and standby each paced to
  the whole downlink. The overflow looked like the parent's loss, so the edge moved, and took two feeds again.
  Cutting the parent's share too was a little worse than leaving it whole (57 and 384 missed, against 10 and 282).
- **The head start.** A child's beacon is often newer than its parent's, so one with nothing looked like one that
  had a little, and was fed from the deadline. And 300 ms clear is too little on a thin link. The same start after
  any gap (`b6d2ed0`, `3f4d264`) took *thaw* from 20 of 30 worlds and 185 frames to 29 and 3.

Tried, with no gain, and not committed: 40 ms more margin on a stated downlink (549 against 442); a quarter of
the downlink for a silent parent while another is on trial; a ration that grows with the link's room; a cap on
saved rows that follows the feed's rate.

## Whose loss is it?

A throttled relay and a thin last mile look alike, and the node assumed the second. It carried the rate limit
to its next parent, stopped hedging, and would not go to a standby that had failed it a minute before (seeds
2818, 2979, 3195). It now blames the parent for the first 2 s (`040cf8c`). We expected that to cost an edge
whose own link is thin. With one edge throttled in 40 worlds, it lost 3,719 frames against 4,006.

## Edges that race their relay

In `ten-percent` a relay is cut from the source, and finds the feed elsewhere in about the time that its edges
take to leave it. The few that won the race had the nearest standby, so over two thirds chose one relay, in 10
of 12 seeds. No spreading of standbys can mend that. An edge now waits for a relay that knows it has lost the
feed, if its own slack allows (`60368c6`). At first it did not wait if the source was the
one further on, which left 10 of 30 seeds; since `5484620` no edge moves in any of the 30. Edges far from every other relay cannot afford the wait,
and still race.

## A relay that trickles

A relay throttled below one feed is neither silent nor starved, so an edge can take a second to leave it. With a
standby 300 ms away, hedges then have one try (seeds 2604, 2813, 3344). We throttled the busiest relay twice, to
1.2 and 3 Mbps, in the 377 worlds of seeds 1 to 400 that have one:

| design | worlds that lose frames; missed |
| --- | --- |
| before | 24; 122 |
| leave when hedges bring a quarter of the feed, not half | 25; 101 |
| hedge 65 ms sooner once the parent loses 20% | 15; 75 |
| **leave at 38% loss, not 44%** | 9; 42 |
| always hedge 45 ms sooner (`cfb2ddb`) | 8; 46 |

The last mends 3344, 3411 and 3980, and costs the given scenarios no wire. But seeds 3001 to 4000 then miss 394
frames against 314, as 3216 goes from 24 to 120 when its source returns. Seeds 2001 to 2300 miss 2 against 1, and
`takeover` 2001 to 2100 miss 320 against 297. That is no clear gain, so it was taken out. Leaving at 38% mends the
three seeds and leaves all three totals as they were, though 3071 now misses 2 frames. Two seeds each of `tournament`
and `ten-percent` keep every figure, bursts and all.

After a gap at the source, edges also leave a relay that is only catching up (3980). Ignoring hedges for 2 s
after a gap mended that seed, made 3897 worse, and changed nothing over 300 worlds with two forced gaps (7 frames against 9).

## The whole

At `3f4d264`, 995 of the worlds 2001 to 3000 keep every promise, and 144 frames are missed, 6.6 per million. At
`5484620`, 987 of 3001 to 4000 do, with 314 missed, half of them from one clock that locked late (3440). We had
read failures from all these seeds, so that flatters the result. The given scenarios did not change: wire and
source feeds are within 0.01 and 0.07 of what they were.

## Left as it is

What remains needs a link with little room: a 1 Mbps feed is about 1.4 Mbps on the wire, so three feeds of
downlink or two of uplink gain slowly. Seed 2651 has a 3 Mbps downlink 330 ms from its only relay. In 3123,
3216 and 3897 the source returns while its uplink or a relay's is nearly full.
