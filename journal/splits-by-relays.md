# Who may leave the feed's times in a split, and holes that no gap covers

**The problem.** Random worlds with hard inputs gave wrong answers, and [tracing them one by one](two-sources-traced.md) had stopped working. The commonest was skew in a split.
A standby, or a leg, that lagged beyond the slack played late while the other source played on time. Losses that raw UDP hid were not logged at all.

## The rule for splits

[A lease](lease.md) has since replaced this rule.

A source cannot tell the other's death from a split, but a death takes no relays with it. `RelayRoll` counts the relays that a source heard beside the other source and has heard since.
Only with more than half, or if there were none, does it go on with an input that would move the feed's times. Otherwise its edges stall, and log the gap.

| option | outcome |
| --- | --- |
| Only one side plays at all | Not built. It would darken a side in every split, though inputs within the slack keep step |
| Most of all servers | Not built. With two sources and no relay, a lagging standby could never replace a dead leader |
| Most relays | Chosen |
| The leader stops too, without most relays | Not built. A sound leader would go dark when its standby and only relay die together, and the frames before it noticed would still play apart |

Simulated, with `lockstep-lab worlds`. A wrong answer is any breach but `missed`, `slow_recovery` and `flooded`. "After" has the day's other mends too, and the lab's rules for holes and late rests changed in between.
The rule was refined on these same seeds.

| worlds | with a wrong answer | with `skew_in_split` | frames missed, all edges |
| --- | --- | --- | --- |
| `splits --any-options`, 200 from 41300001 | 57, then 33 | 36, then 9 | 19,244, then 25,508 |
| `splits --input-dropouts --input-lag --recurring-content --new-routes`, 150 from 41000001 | 56, then 17 | 50, then 11 | 7,135, then 17,658 |
| `takeover --any-options --set feed.mbps=1.5`, 100 from 41500001 | 10, then 9 | | 25,503, then 21,221 |

The `mixed` worlds, and plain `takeover`, were not measured afterwards.

**What failed.** The count alone left 18 and 20 worlds with skew in the first two rows. When a split heals, the relays and the leader are heard before its frames flow, and the standby took the lead in that moment.
A relay that returns now counts after a second, which with the rule for legs left 14 and 18. The standby also stands aside for a second longer, which gave the table's figures.

**What it costs.** A lagging standby whose leader dies together with half of the relays waits for the operator. A source that loses the other source and half of the relays takes no leg beyond the slack.

**What is left.** Without `skew_in_split` the wrong worlds hardly moved: 32 to 30, and 11 to 11. Most are RTP numbers and HLS segments that differ between the sides. Many of those that were looked at have a source
that restarts during the split, and so has no count of relays. Holding that to the directory's relays is the next thing to try. A held-up input still moves a frame's time, and no guess could be deleted.

**Taken back after those figures.** An independent check found that both halves of the rule could darken every site for good. [The rule for legs](bugs/dead-standby-bars-slow-leg.md) is gone, and a standby
[stops waiting](bugs/standby-stands-aside-for-good.md) once its input has stopped. The worlds were not measured again, so expect more skew than the table shows.

## Holes

An edge now logs a `hole` wherever its pictures' stamps skip, or begin afresh after a silence, with no gap logged. It is the last gate, so the cause does not matter.
It is not a `gap`, since those are billed, and an encoder that leaves pictures out has lost none. It does not cover sound alone, whose steps are uneven.
