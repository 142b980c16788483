# A feed that returns from a slate, and a relay that keeps a seat it cannot use

All figures are simulated unless they say otherwise. "Before" is `f0c82e3`.

## Kick-off

**Problem.** Room and pace followed the feed's mean over four seconds. A feed leaves a slate at thirty times that rate in one frame.
So during the slate every relay moved under the source, and at kick-off each edge lost 35 frames at 1.2 s. At 400 ms on `one-path` it
cost 19 to 83 frames, and at 150 ms on loopback 89. A still picture with keyframes of 1 MB lost them on lines with no limit.

**The rule** (`d8218e7`) has two halves, since pace and room are needed at different times.

- *Pace* is needed now, and the server holds the very symbols that it has to send. `PeakRate` counts those captured within its
  children's slack. It needs no history, so it works for a set that has never seen the full rate.
- *Room* is needed beforehand. The beacon carries the highest rate that the feed has kept up, and children are admitted by that. It halves
  in two hours, so it outlasts a half-time and in the end gives way to an encoder that was set lower.
- A set that starts in the slate admits too many. The beacon's rate then follows a surge within a few frames, and the relays that no longer
  fit become guests. Before, a source that was overloaded made guests of all but one.

A stated peak rate would be simpler, but it is a setting that must be right before the first match. Remembering alone fails for a set
that starts in the slate. Neither was built.

| at `8f79448`, 50 seeds each on `one-path` | frames missed |
| --- | --- |
| 0.25 to 8 Mbps at 150 ms (1 ms round trip, no loss), 300, 400 and 1,200 ms; the full rate seen before, or never | 0 in all 400 runs |
| the same four latencies' control, a steady feed | 2, in one run of 200 |
| a still picture with a 1 MB keyframe every 5 s, at 400 and 1,200 ms | 0 |
| `found/scarce-kick-off`, 100 seeds | 0 |
| an encoder stops for 5 s, at 1,200 ms | 0 |
| the same at 400 ms | 11 a run; 1 a run once lines were measured (`f0d7372`) |

On real processes with a real encoder, kick-off cost no frame at 150 ms on loopback, nor at 1.2 s under a source with room for two of
eight relays (one run each).

**What is left.**

- The one frame at 400 ms is the last before the encoder *stops*. Only 250 ms of silence shows that it is whole, and the path takes 190
  more. From 500 ms it is played. A shorter wait would sign part of a frame whenever an encoder pauses.
- `worlds mixed --slates` is worse than the same worlds without: 312 against 66 missed per million, and 83 against 86 of 100 worlds
  kept every promise (seeds 1 to 100, `8f79448`). With measured lines it is 345 against 45, and 86 against 94.

## Seats

**Problem.** Where a source has uplink for only some relays, seats went by seniority. A relay that was throttled kept its seat and
cost every site about 280 frames, where killing it cost none.

**The rule** (`d8218e7`). A relay's own orders say what its line carries and loses. If that is less than the feed, it loses its
seniority, and yields even to a sound relay that has only asked. Nobody else's word can unseat it, since that would let one relay harm
another.

| seeds that kept every promise | before | `d8218e7` | with measured lines, `f0d7372` |
| --- | --- | --- | --- |
| `found/sick-relay-keeps-seat` | 0 of 16 | 15 of 16; 94 of 100 at `8f79448` | 97 of 100 fresh seeds |
| `found/bloated-relay` | 1 of 16 | 0 of 16 | 100 of 100 fresh seeds |

Seats did nothing for the bloated relay. Its fault was on the edges' side: they took 2.3 s to leave a supplier whose queue kept growing.

**One child's firm reserve** used to be passed upstream, and made the source send 46% more in a set of three edges. It now takes more
than half of a server's subscribers, and at least two.

## A test that passed by its seeds

`Restart.AnEdgeIsBackInTimeBehindAnUpload` failed after this change, with 5 of 8 worlds in time where it wanted 6. We first took that for
a regression. Over 160 seeds the world kept its promises in 102 before and 96 after, so the test had passed by a chance of about one in
three. It now counts restarts, and the slow clock lock behind them was mended separately.
