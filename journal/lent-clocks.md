# One clock for the feeds that a source leads

Figures are simulated on a shared machine, unless they say otherwise.

## The problem

Each feed kept its own clock: its own probes, floors, roster and solver. Counting messages showed 39 clock probes a second from an edge with one feed, 285 with eight and 1,141 with 32, all of one oscillator.
[An earlier look](once-for-each-host.md) had two objections to sharing. The lead is taken feed by feed, so two sources could each solve a part of one mesh. And a source moves a feed's time by that feed's encoder.

## Options

Only the last was built. The others were judged on paper.

| option | verdict |
| --- | --- |
| Share the measuring, and keep each feed's solver | Sites with five of 48 feeds have different rosters for each, so few probes are saved. The source still solves once for each feed |
| One clock for a pair of sources, of which one solves and the other passes reports on | Two solvers cannot be ruled out: the sources may not hear each other, or a plan may leave them no feed in common. Each anchors to its own oscillator, so at 2 ppm their parts are 7 ms apart in an hour, and no node would know |
| Two solvers, of which one anchors to the nodes that go by the other | A few such nodes could drag a whole mesh. With none the parts drift, until a grant puts one edge on both |
| Name the clock in the epoch's start | Each move between clocks would need a new epoch, which is also a call for votes |
| **A clock belongs to the source that signs its name, in each beacon** | Chosen. One solver, by construction. A split lead costs two clocks, and never more for long |

Everything else is one step, *a feed moves to another clock*. A host that lacks that clock copies the one that it has, with its floors, bounds and evidence. A host that has it slews the gap away.

| the move | why |
| --- | --- |
| At a takeover, to a copy at the same offset | Going straight to the new leader's other clock would add its error as a follower to the skew, just when frames are at risk |
| After 10 s, to the clock with most feeds | Otherwise each takeover would leave one more clock |
| To the feed's own clock, when a source goes by its encoder | It answers the second objection, and the rules for a source's reboot stay as they were |
| To the feed's own clock, while a node of 0.4.0 probes | No probe or solution is translated, and the old node meets only the protocol that it knows |

A source with one feed lends nothing. So the feed's own clock is not deleted, but it is the same class. The saved clocks also stay by feed, in feed time: 0.4.0 reads and writes them so, and they outlast a clock's change of name.

## What lending gained by itself

| | before | after |
| --- | --- | --- |
| an edge's clock messages a second: `rest-8`; `rest-32` | 285; 1,141 | 40; 40 |
| `rest-8`: an edge's datagrams a second; wire | 228; 2.29 | 118; 2.14 |
| `many-sites-five-feeds` with 1,000 sites: clock traffic over the feeds'; wire | 122%; 3.05 | 28%; 2.68 |
| there, all playing after; worst skew | 7.1 s; 2.0 ms | 7.3 s; 1.8 ms |

The start at 1,000 is no quicker. The two edges that were logged locked after 4.4 and 4.6 s, and what held the last ones up was not traced.

These worlds were run with two light feeds added, so that a clock is lent:

| world; seeds | kept every promise: before | after | worst skew, ms: before | after |
| --- | --- | --- | --- | --- |
| `clocks`; 1 | 1 | 1 | 3.7 | 2.9 |
| `takeover`; 3 | 3 | 3 | 2.9 | 2.8 |
| `either-source`; 3 | 3 | 3 | 2.0 | 2.4 |
| `upgrade`; 3 | 3 | 3 | 2.7 | 1.9 |
| `lonely-reboot`; 4 | 4 | 4 | 6.4 | 6.5 |
| `dark/power-60`; 3 | 3 | 3 | 0.8 | 0.7 |
| `found/handovers`; 3 | 3 | 3 | 0.8 | 0.6 |
| `found/restart-while-source-is-deaf`; 3 | 3 | 3 | 3.3 | 2.6 |
| `found/drift-swing`; 1 | 1 | 1 | 2.9 | 2.9 |
| `found/jitter-30`; 4 | 3 | 3 | 5.9 | 4.9 |
| `found/one-path-in-jitter`; 4 | 0 | 0 | 8.4 | 7.4 |
| `found/route-as-long-as-queue`; 6 | 0 | 0 | 4.0 | 3.9 |
| `found/restart-behind-download`; 4 | 0 | 0 | 0.3 | 0.4 |
| random worlds of `feeds`, with nothing added; 16 | 12 | 12 | 7.1 | 7.6 |

`one-path-in-jitter` looked worse in those four seeds, with 9,234 missed for 7,407. In twenty more, with one feed added, it missed 17,622 for 72,745. The worlds of `feeds` missed 4,835 for 3,731, of which 498 were in seed 5, where the sources fight over a full uplink.
**`route-as-long-as-queue` is worse**, with 24,291 missed for 15,764. It is decided by chance whether a clock gets out of that wait, and three feeds now have one chance between them.

On real processes, `feeds-share-a-clock-after-upgrade` takes three feeds from 0.4.0 through an upgrade of every node, a relay's death and the leader's. It missed no frame in two runs, at skews of 4.2 and 2.8 ms.
An independent check with twelve hosts, five feeds, reboots, takeovers and upgrades found no frame lost to a clock, and a skew of 5.4 ms at most.

## A crowd's start

`many-sites` has one feed, so lending does nothing there. [The earlier trial](ten-thousand.md) had found rosters quadratic, and that a start takes two slow rounds. These changes act only from 500 nodes, or for rosters from 256 edges.
They were measured in two groups, since one run at 10,000 takes half an hour of a core.

| group | change |
| --- | --- |
| 1 | A roster ranks 256 edges from a ring of hashed names. The stretch is not beside the chooser's own place, as it was in the trial, since that makes the mesh a long chain, which we guess raised the trial's skew |
| 1 | Rosters leave before the solve. A waiting node gets each answer twice, and is settled by the first round that can, with no further report |
| 1 | While most wait, a round may take three quarters of the time, where it had a fifth |
| 2 | That pace lasts for half a report period more, and young members get rounds as newcomers do. A node that asks again has its last answer at once, and asks at least every 1.2 s |
| 2 | A verdict on the oscillator's rate, before the feed has begun, starts a new era but no wait of 10 s. One edge of 10,000 had been dark for that |

| all playing after; worst skew | 3,000 sites | 10,000 sites |
| --- | --- | --- |
| before | 10.0 s; 2.6 ms | 20.0 s; 8.9 ms |
| group 1 | 8.6 s; 2.5 ms | 12.2 s; **12.5 ms** |
| groups 1 and 2 | not run | 10.5 s; **11.7 ms**, with a steady skew of 2.4 and 2.8 in 99 frames of 100 |
| both, with five feeds and the work of sources and edges charged | 7.4 s; 2.5 ms | stopped: it would have taken 45 minutes |

Each is one seed. **The aims of 8 s and 5 ms are missed at 10,000, and the worst frame's skew is higher than it was.** Only a frame or two of those measured have it, but the figures begin 11 s after the start, and earlier frames are known only to have kept the gate. Which edges have it was not traced. We guess that they lock on few links, just before their next solution.
With five feeds, 3,000 sites bring the source 36 Mbps and 1,000 bring it 23. The clocks' share is about 600 messages a second in both, and the rest is mostly orders and reports.
At 10,000 the quick rounds cost the source: 1.1 cores of real processor time in the 8 s after the start, for 0.6 with group 1 alone.

With group 1, nine in ten of 10,000 were playing after 6.5 s. We had guessed that speed was all that the skew needed. But the rounds fell back to 10 s apart as soon as half had locked, so the stragglers waited, and the rough first solutions stood.

A test of clocks alone was to be the quick way to try 10,000. It took 90 core-seconds for each half second, which is more than the whole simulator, and was dropped.
Solvers by region were not built. The simulator does not charge a source for its solver, which paces itself by its own estimate of its cost.

## Sites that stay dark

`cliffs/third-reboots` has a third of the sites reboot with empty disks at 500 ms, as half of the relays and then the leader die. In 12 seeds no owed frame was missed, and the slowest site was back after 0.5 s. Four seeds before lending did as well.

The other dark edges are as they were. Nothing was built for them, for these reasons:

| what might show the time | verdict, on paper |
| --- | --- |
| More paths | Lending gives them, but all cross the edge's own line, where the doubt lies |
| What was kept | After a reboot the oscillator is new, and a date without NTP comes from a battery clock, which is good to a second at best. NTP crosses the same line, and errs with it |
| The site's twin | It would do: a round trip of under 12 ms to a locked twin bounds the time with no guess. But twins have no link to each other, and no host knows its twin's address on the site's network. This is the next step |
