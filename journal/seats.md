# Silent relays, lasting shortages and sags

This goes on from [backlog.md](backlog.md) and [scarce-servers.md](scarce-servers.md). All figures are simulated frames missed at sites, summed over the seeds. Single worlds swing tenfold with any change.
The names in capitals are switches in [seats.patch](trials/seats.patch) and [sags.patch](trials/sags.patch). `DUMP` there prints each server's seats and rates, and showed nearly every cause below.
"World 53" is `worlds feeds --seed 8800053`; trials ran such worlds with other seeds for their packets, since a world that was picked for breaking does better after any change.

## A dead relay's seat

In `arena` the source spent its whole uplink on a dead relay for over 300 ms, while a living one waited as a guest. An earlier trial, which ended the seat after 60 ms of silence, took 14 seeds from 320 to 0.
But hosts stall for that long, so the seat is only lent: the silent relay keeps it until another relay subscribes or asks in need, and has it back if it speaks within 250 ms.

| rule | a death, seeds 1 to 8 | four stalls of 70 ms; of 150 ms, 4 seeds | three stalls of 220 ms, without twins, 12 seeds |
| --- | --- | --- | --- |
| before | 197, at 0.4.0 | 0; 0 | 11 |
| a silent relay is served last (`GONE`, `KEEP`) | 0 | 0; 0 | 29 |
| but as before while it holds the only copy (`FIRSTON`, chosen) | 0 | not run | 16 |

On seeds 101 to 120 the chosen rule missed 5 frames, in three seeds, and on 201 to 220, with short lists of relays, 4 in two. The first five are the keyframe of the feed of 25 fps, whose relays ask 40 ms later than those of the others.
Giving the seat to any relay that has an order (`ANYASK`) left 2 of those 5, which is within chance. A relay should take its supplier's silence on one feed for all; that was not built.

## A lasting shortage

Earliest deadline first is best while all feeds can be on time. When they cannot, it makes all of them late.

| when the operator's order takes over | `short-pair` with no standby, 4 seeds: `main`; all | `one-seat-feeds`, a takeover | `source-sags-to-the-least`, 6 seeds |
| --- | --- | --- | --- |
| never | 8% of `main`, in an earlier study | 0 in 6 seeds; 114 in 12, 32 of them of `main` | 0 |
| once any feed has under a third of its latency left (`DOMINO`) | 0; 4,370 | 102 in 6 | 0 |
| the same, and each feed has all its rounds before the next, for 2 s (`EACH`) | 0; 4,768 | 128 in 6 | 460 |
| the last, once a feed has been late for 700 ms | 73; 4,527 | not run | 0 |
| once a feed is late and the line has been short for 1.5 s (`LAST`, chosen) | 0; 4,468 | 154 in 12, all of the last feed | not run |
| the same, with fewer offers (`SPACE`, `BEAC`) | 0; 4,152, with `EACH` | 0 in 12 | not run |

Lateness alone cannot tell a shortage from a takeover, after which all feeds are late and gain. The time for which the line has been short can.

## The war of epochs

| rule | `short-pair`: missed | takeovers in a run |
| --- | --- | --- |
| no lead without room behind the earlier feeds (`ROOM`), alone | 13,198 in 4 seeds | 21 |
| with `DOMINO` | 232 in 4 | 3 |
| and a standby below a relay makes only further copies (`FOLL`), and a feed counts as soon as it is led | 0 in 6 | 3, but with fewer offers 4 to 10, and as late as 3 s into the measured time |
| and the room must be there beside all the feeds that it leads (`ROOM=2`) | 0 in 8 | 2 to 4, all in the first 6 s |

The standby took three feeds within a second, before any had a seat to show. And relays drew earlier feeds from it, which then starved those that it led.
An earlier feed may still displace later ones, once no relay has had it whole for 3 s. As built, seeds 101 to 110 missed nothing in any feed, since the two uplinks add up.

**A wrong guess:** that a copy's allowance of 1.22 feeds is a little too small. Offers took 1 to 2 Mbps of that source's 4.4. A beacon is now about 600 bytes, a node that lacks the feed probes up to 55 times a second,
and each answer has the beacon. In four worlds of `feeds`, offers were most of all that was not the feeds. So a short line whose other messages pass a tenth now spaces out the probes of those without a seat (`SPACE`).
By itself that was within chance: 5,008 to 5,684 in eight worlds. Sending a beacon less often (`BEAC`) gave 4,725 there, and 6,903 to 6,347 in six others. It was not kept.

## A source's line sags

Of 200 worlds of `feeds`, 65 broke a promise. By the fault before the first missed frame, the largest group was about 15 in which the sources' line fell to about the sum of the feeds.
A source took no such limit for 650 ms, [in case it was a dip](partial-faults.md), and the news took 500 ms more. For a whole latency it thus offered the line up to four times its rate, and the first feed lost as much as the last.

| in those 650 ms | eight worlds: missed; kept | a second eight, of which four are the same |
| --- | --- | --- |
| no limit | 5,684; 1 | 7,508; 0 |
| a limit of what all feeds need (`DIP`) | 5,844; 1 | |
| a limit at once, if the line carries 40% of that (`NODIP`) | 2,857; 4 | 2,330; 4 |
| seats by what it carries, and a pace of 1.3 times that (`PROBE`, chosen) | | 2,522; 4 |

`NODIP` is simpler, and six short dips cost it nothing either. `PROBE` was chosen on paper: it learns of a dip's end within a round trip, where a limit waits 900 ms for its first trial.
Four feeds of 2 Mbps, whose line falls to 7, in ten seeds:

| trials after the sag is known | a dip of 0.3 to 0.65 s | a sag of 1 to 2 s: missed; not played; slow to recover | for good: missed; kept |
| --- | --- | --- | --- |
| before all this | 0 | 374; 2,405; 0 | 924; 4 |
| the usual ones | 0 | 157; 3,665; 4 seeds | 66; 9 |
| bold, with the usual pause (chosen) | 0 | 3; 2,760; 0 | 66; 9 |

So a sag of 1 to 2 s costs the feeds that do not fit a seventh more than it did, and those that fit nearly nothing.

## Relays' lines sag: not cured

In `cliffs/feeds-uplinks-sag`, seed 101, the third feed misses 2,118 of 9,600. The trace shows why:

- Relays can send 261 Mbps to edges after their other messages, and the source 45 beside its relays' copies. The 60 owed copies cost 4.5 Mbps each from a near relay, and 5 to 8 from a far one.
  So they fit, at 90%, only if nearly every edge has its nearest relay and the source feeds about nine. After the sag, even the first feed's edges go to far relays, where a copy costs up to 8.
- A relay seats up to 1.1 times its limit, and the limits were read as 66 to 77 for 70. It thus seats edges that it cannot feed, and tells them that it has room.
- The source spends 13 Mbps on the fourth feed, and on copies for relays that have no room to pass them on.

| trial | result |
| --- | --- |
| A relay that has been short for 300 ms seats only what fits beside its other messages (`TIGHT`) | 2,118 to 2,674 there. Seven worlds with scarce relays: 4,909 to 5,893. The source then fed five edges, and the rest went from one full relay to the next |
| Other messages count against fitting well (`OTH`) | Six overloaded worlds: 6,903 to 7,490 |
| Further copies lose their room while needed ones are late (`SQ`) | The same: 6,702 |

Each edge chooses for itself by offers that are a round trip old, and that does not find a packing of 90%. It would take one place that assigns edges to relays, within a latency of the sag.

## A dead end that nobody subscribed to

In `found/dead-end`, seed 6, the far relay left the full one to wait at the source. With no relay subscribed to it, the full one no longer called itself a dead end and kept the only seat, and 642 frames were missed.
A relay whose line has overflowed and has no seat now also counts a waiting relay that only asks in need. That seed then misses none, and seeds 101 to 130 go from 546 to 440; five of their six losses are unchanged and were not traced.
Counting any waiting relay missed 112 in seed 6. Counting any relay with an order missed none, but is the wider rule.

## On fresh worlds

Seeds from 8800001, before and after these rules alone. The machine was overloaded, so two sweeps were cut short, and the `feeds` worlds are not all fresh: about 25 of the first 200 were traced or used in trials.

| kind | worlds | missed | kept every promise | mended; newly broken |
| --- | --- | --- | --- | --- |
| `feeds` | 142 | 48,378 to 18,092 | 103 to 101 | 8; 10 |
| `takeover` | 200 | 2,403 to 1,632 | 179 to 172 | 4; 11 |
| `mixed` | 28 | 45 to 12 | 26 to 26 | 0; 0 |

So far fewer frames are lost, and no more worlds are whole. Of the newly broken that we looked at, most lose a few frames at one edge, or flood an edge's line.
Those eleven of `takeover`, with two other seeds each, kept 13 of 22 before and 10 after, and missed 381 and 129. They break by chance under either program, but a small harm is not ruled out.
World 61 went from 223 to 1,095: its line sags to 1.15 times its 32 feeds, and the last that are owed bear it.

## What is left

- **Too few witnesses.** A limit takes four edges, or a relay and anyone else. A thin relay with two edges, or a source with one relay, sees its line full for seconds and sets none (worlds 143, 166, 53 and 155). Of the 65, 29 flooded a line.
  Letting time bear it out would let one thin edge pace a server just when orphans come, so it was not tried.
- **Worlds that are overloaded with no fault** (1, 47, 177). Offers take up to a third of a small source.
- **Edges' own lines.** 18 of the 65 had a feed back late. The two such worlds that we opened had an edge whose line had sagged.

## The lab

`scarce-tournament` has a twelfth of the sites, since all would need about 150 such relays and more memory than we had. Threads share a turn's frames evenly and for nothing, which flatters them. The costs are still those measured before the work on speed.
Ticks and the clock's solver are still free, and no run can be forked. Its one run was stopped unfinished, after 8 core-minutes and at 9 GB, so it has no figure yet.
