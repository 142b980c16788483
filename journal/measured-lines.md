# Measured lines

This follows [line-capacity.md](line-capacity.md) and [crowded-lines.md](crowded-lines.md). All figures are simulated.

## The problem

At `f0c82e3` a line had no limit until it had been overloaded. Until then each backup sent 5.4 feeds into it, the queue lengthened the round trip,
symbols reached their last chance, and the parity for that displaced data. A tenth of the `mixed` worlds broke a promise, three quarters of them on thin lines.

## How we judged

New dice alone mend three failing worlds in ten, so comparing two builds needs thousands of worlds for each idea. We put up to 46 ideas and constants behind
variables instead, drew a random setting of all of them for each run, ran only worlds that some build had broken (about 200), and fitted each one's effect within
each world by least squares. 6,000 to 10,000 runs then give every effect at once. The unit below is the mean of 100 × ln(1 + frames missed), so -10 is about a tenth
fewer frames. The standard error is 2 to 4 in the worlds, and 4 to 10 in a named scenario. The trial builds read the environment in `src/core`, and were not committed.

The method finds main effects only, and it misled us twice (see *Wrong guesses*).

## What was kept (`f0d7372`)

| change | hard worlds | elsewhere |
| --- | --- | --- |
| **Pairs of packets** give each path's rate while all is well (`pull/line_gauge.h`). It costs no byte | -25 | `thin-dropout` -171 |
| Losses take their part of a link's headroom before parity does | -31 | `download-begins` -47, `crowded-death` +24 |
| A link that is behind sizes last-chance parity for the measured loss, at a risk of 5% | -18, then -10 | `all-relays` -38 to -54 |
| It sends no early parity | -7 | |
| A loss is not sent again while parity that will rebuild it is on its way | -13, then 0 | 2% fewer bytes |
| Early parity also covers older unconfirmed symbols, so one group's spare rows mend another | -6 | `thin-dropout` -20 |
| Early parity in the last round but one, on any path | -5 | `source-dropout` -48 |
| A large frame's symbols fall due at a backup in turn | -7, then -2 | `crowded-death` -26 |
| The first backup gets two tries if the main supplier's repairs would leave it one | -5 | `crowded-death` -61, `download-begins` +35 |
| A path's delays are remembered when its server restarts | -6 | |
| Jitter is allowed for before a supplier counts as quiet, up to 50 ms | **+7** | `thin-jitter` -303; 4% fewer bytes |
| A main supplier behind a queue that a backup outruns counts as behind | 0 | `bloated-relay` from 0 of 4 seeds to 4 |
| After a dropout the main supplier has the line to itself for a round | 0 | `thin-dropout` from 7 of 16 to 24 of 24 |
| A crowded line is pushed three times its rate only while catching up | 0 | always pushing 1.5 times: `crowded-death` -85, `download-begins` +124 |

A carrier keeps of the line's rate what arrives from it, and what it loses up to 40%. Counting all its losses gave a throttled relay the whole line, and its backup nothing. Counting none
(`f0d7372`) cost +4 in the worlds and +76 in `download-begins`. Later trials also filled a gauged line to its rate, not 90% of it (-6; 104% gave +5), and gave parity 60% of the headroom, not 70% (-7 from 80% to 55%).
These are in `a933735`.

## Not kept

| idea | hard worlds | why |
| --- | --- | --- |
| Saving up 64 rows of parity for bad moments, not 16 | +14 | more parity is more overload |
| Giving parity all of the headroom, not half | +24 | the same |
| Starting a long group's parity earlier, by the time that it takes to send | +7 | groups get smaller. It also cost +16 on random maps |
| Cutting the main supplier's rate by what a backup brings, so that the budget is exact | +9 | in a shared queue what is offered wins the share |
| Always asking a second backup | +9 | |
| No overlap in a handover on a thin line | +7 | |
| Fewer probes on a thin line | +4 | |
| Taking a policer's rate from 3 or 5 steps, not 1 | +6, +16 | |
| Overlapping groups at the last chance too | 0 | the older symbols are past help by then |
| Sending unconfirmed symbols to an unheard child a round earlier | not run | `source-dropout` broke in 17 of 24 seeds, against 4 |
| Catching up at 2.5 feeds before the clock has locked | 0 | `restart-behind-download` -130 with the old clock. With the new one, 31 of 40 reboots behind an upload were in time, against 38 |
| Giving up on a backlog after 400 or 900 ms of misses | +10, 0 | |
| Skipping further ahead after a break on a thin line | -1 | |
| No second backup on a line of under three feeds | -1 | |
| A floor for a backup's rate under heavy loss | 0 | it was there already, and is deleted |

Two parts of the plan were not built. Both ends still skip frames: the child after a break, and the supplier when it does not pull clear. Turning off the
supplier's part cost +6, and we found no single rule that did the work of both. The costs of suppliers are still a sum of durations.

## A server's own line

In `found/relays-squeezed` every relay's line narrows at once. No child can tell that from trouble on its path. A server can, since most of its children report a new
queue and new loss together, and the sum of what they receive is the line's rate (`fanout/uplink_gauge.h`). On 14 s of that scenario, one seed, frames missed:

| | |
| --- | --- |
| `f0c82e3` | 505 |
| far relays first ([latency.md](latency.md)), with no gauge | 3,930 |
| with a gauge that grows 10% a second | 1,511 |
| with one that follows what is carried, and grows slowly | 554 |
| the same, without far relays first | 95 |

So far relays as main suppliers cost frames when an uplink is short: their children need parity, which the seats do not count. An edge now leaves a far relay that is over 75% full
(-84 on that scenario).

The gauge has a price: +8 in the hard `mixed` worlds, since an upload that starts on a server's line looks like a narrowing for 1.5 s. Waiting for six lossy steps, or giving way for only 0.7 s,
won back little of that and doubled the misses in `relays-squeezed`.

## Wrong guesses

- **That knowing the rate was most of it.** The first gauge mended `thin-jitter` and `thin-dropout`, and took 250 `mixed` worlds from 289 frames missed to 679. What helped the worlds was
  less parity on a link that is behind.
- **That a gauge's samples could be kept by number.** An idle backup kept pairs from before its line narrowed, and one new pair made them look fresh. They now expire.
- **That a path's limit could be forgotten when the second server's samples expired.** A 6 Mbps line was then offered 1.73 times its rate. A limit that has been shown to be the line's stays so.
- **That an idea with no main effect could go.** Giving the main supplier the line after a dropout showed none, and `thin-dropout` broke in 9 of 16 seeds without it, once other ideas had gone too.
- **That cheap worlds stand for all.** We chose hard worlds by their cost, and so tuned on feeds of 1 and 2 Mbps. On 1,200 worlds `f0d7372` then broke 102 against 112, and missed as many frames as before.

## Where it stands

At `a933735`, on seeds that no trial had used. The scenarios' figures for `f0c82e3` are earlier measurements, some of 16 seeds.

| seeds that keep every promise | `f0c82e3` | now | target |
| --- | --- | --- | --- |
| `thin-dropout`, `line-12-blip-small`, `bloated-relay` | under 20, 94, 1 of 16 | 100 each | 98 |
| `thin-jitter` | under 20 | 95 | 98 |
| `source-dropout` | under 20 | 78 | 98 |
| `all-relays` | 91 | **78** | 98 |
| `restart-behind-download` | under 20 | 5 | 98 |
| `download-begins`, `crowded-death` | 0 of 16, 75 | 58, 80 | 90 |
| `dropouts` at 1,200 ms | 29 of 32, at 1,200 to 1,205 ms | 32 of 32 | 98 of 100 |
| a far edge's change of address: broken of 120 | 13 | 5 | 2 |
| `relays-squeezed`: missed per million, 8 seeds | 10,000 | 1,870 | 500 |
| 1,974 `mixed` worlds: no frames missed over the limit; missed per million | 91.3%; 374 | 92.8%; 241 | 97%; half |
| 986 `takeover` worlds: the same | 87.4%; 494 | 86.4%; 553 | 97%; half |

The worlds ran on both commits with one checker, and the newer has every other change of this round too. One world is a third of the frames that `mixed` misses.

`all-relays` got worse. There the source catches up all edges with little uplink to spare, and the trials showed that it wants more parity on a link that is behind, where the worlds want less.
In `restart-behind-download` the first order leaves 1.3 s after the restart, so the frames that are owed get one try through a queue that drops a third of them.
The worlds that still break mostly have a line of two or three feeds, a short queue and 15 to 30 ms of jitter.

The rules that were tried, losers included, are in [one patch](trials/lines-and-latency.patch) on 739a5fc. The environment sets their constants.
