# Catching up behind a download

## The problem

The outside audit's main breach was an edge that has to catch up, after a takeover or a relay's death, through a queue that TCP keeps
full: 370 frames on 67 machines. [line-capacity.md](line-capacity.md) lists five rules that did not help. All five changed how fast
suppliers send *after* the fault.

Two small scenarios, `found/crowded-death` and `found/crowded-takeover`, show it in most seeds at about two seconds of CPU each. That made
it cheap to try fifty variants. They are in `eca6c98`, chosen by variables in the environment. Figures are simulated unless they say otherwise.

## Nothing that is done after the fault helps

Frames missed in 80 seeds, with the line's rate found as before unless a cap is named. Most rows also had small changes that did nothing alone.

| while the line is crowded | `crowded-death` | `crowded-takeover` |
| --- | --- | --- |
| as it was | 1,122 | 411 |
| at most 1.5 feeds, with light parity | 2,222 | 236 |
| at most 2.3 feeds, with light parity | 1,941 | 832 |
| at most 5.5 feeds | 1,279 | 457 |
| last-chance parity sized for 50% loss | 1,334 | 468 |
| the reserve's parity sized for 15% loss, at most 5.5 feeds | 512 | 216 |
| the reserve's parity sized for 30% loss | 152 | 7 |
| the same for 45%, at most 5.5 feeds | 34 | 0 |
| **a firm reserve** (`410f029`) | **88** | **0** |

We even told the edge its line's true rate. That was worse than the guess: 833 frames in 31 seeds of `crowded-death`, against 247 in 26.

A trace showed why. On a line of 20 Mbps the feed got about 12 for the first half second, whether it was allowed 25 or 50. TCP has a window of packets in that queue,
and gives up a third of it each round trip, which the queue itself makes 300 ms. The edge has about two round trips. So the share
that it can have during a fault is the share that it had before.

The rows that won send more *before* the fault. We found that by accident: a trial meant to size the last chance's parity also changed the
reserve's, and did thirty times better than its neighbours. Separating the two showed that only the reserve mattered.

## The rule

An edge on a crowded line keeps a firm reserve, as one whose line has dropped out already did. That is one condition and no new
mechanism. The parity holds a share of the queue, and it also finishes repairs sooner.

It bends the aim that the feed takes no more than it needs, but not by much: the downloads of `shared-lines` add up to 225 Mbps, from 230, and its
wire is 1.42, from 1.37. Doing it only behind long queues kept 227 Mbps, and missed 146 frames in 60 seeds of `crowded-death`. Sizing for 45% missed
fewer still, but it is a second kind of reserve, for a gain that we could barely tell from noise.

The model had misled us before, so we asked the kernel. Four pairs of `python3 -m audit run --only falter freeze --seconds 115`, on real processes, missed
0, 0, 2 and 0 frames of the main feed with the rule, and 34, 0, 6,151 and 0 without. We do not credit the rule with the 6,151: every edge missed frames
in that run, crowded or not, and we think that the machine was overloaded, but did not prove it.

## The random worlds

We reran 560 to 800 worlds that had broken a promise. Any change at all mends a third of those by chance, and two equal rules differ by about
15 worlds, so only large effects show. The second set of trials is in `66a7349`.

Kept:

- **A lagging supplier does not hold the backup back.** A relay that trickles, or passes only small packets, was never quiet, so its backup waited until
  two rounds before the deadline and was then given what the relay's claim left of the line. Now 150 ms' worth of holes is enough, and the backup is asked at once.
  At 200 ms, with a test of the rate too, 187 of 300 worlds still broke, against 204. Dropping that test and asking at once took 310 of 560 to 273, at 100 ms.
  We chose 150 ms, which is more than a burst leaves: `ten-percent` has a wire of 1.348, against 1.345 before and 1.354 at 100 ms.
- **A supplier that stops hearing a child sends again what is unconfirmed,** and silent backups stay on the ladder while the main supplier is silent too. After
  a dropout, the first repair then does not cost a round trip. Of the worlds with neither jitter nor a thin line, 13 still broke, against 21.

- **Heavy loss is no longer a fault for which a supplier is left at once.** Behind a full queue every path loses, by turns, and an edge changed relay up to twice a second,
  each time with a false line in its log. Four ways to make that rule more careful are in `7c7e1b4`, but having no rule was as good as any: 282 of 560 worlds broke against 291, and 42 of
  1,000 fresh ones against 43. The backup now covers what a lossy supplier leaves, and the ordinary comparison of costs moves the edge a little later.

Not kept, since none did better than chance: a smaller reserve now that dropouts need no round trip (0.8% less wire, but `line-12-blip-small` fell from 30 to 27 of 30); less
parity on narrow lines; one budget for all rungs of a line; blaming the line sooner; no backup ahead of the main supplier; waiting longer between moves; saving up more parity (better in
`all-relays`, 5 seeds of 80 against 10, and worse in the worlds).

## Wrong guesses

- **That a lagging supplier needs only as much of the line as arrives from it.** Where the line itself loses the rest, the backup was handed room that did not exist, and
  `line-12-blip-small` fell to 88 of 100 seeds. Counting what the supplier sends brought back 94, and made no difference in the worlds.
- **That duplicates were the waste to cut.** In a catch-up up to half of what arrived was a duplicate from a backup. Without that backup, `crowded-death` missed four times as many frames.
- **That false alarms under jitter were harmful.** With 25 ms of jitter a main supplier often looks quiet, and the backups pile in. Allowing for the jitter cut those worlds'
  wire by a tenth, and 508 of 800 broke instead of 467.
- **That probes and orders were filling narrow lines.** They are 2 to 10% of what arrives.

## What is left

Most worlds that still break have a line of two or three feeds *and* either heavy jitter or a second fault. Jitter that keeps order releases packets in clumps of
100 ms, and a queue of 40 ms drops much of each clump at any rate that could catch up. We believe that some of these cannot be delivered by any design, but have not shown it.
