# A seat belongs to a host

Figures are simulated unless they say otherwise.

**Problem.** An independent check of the lease found twelve ways to darken a set, or to let two encoders air, most with plain use and one fault. Who voted was guessed from who took the feed.
A seat outlived the duty to vote, and the roll stopped following its sources at night. Every random world began on air and lasted seconds, so none could show that.

## Options

| design | what it gives up |
| --- | --- |
| The log of decisions names the roll. *Argued* | It knows who should run, not who does. Sites that are off keep their seats. A plan can commit on one side of a split, and some sets have no log |
| Only servers vote. *Argued* | One survivor of two relays cannot elect either source. Edges must break ties, and so must vote while idle anyway |
| That, with fewer edges than relays seated. *Tried in a study* | One site decides an even split. 20 of 30 `splits` broke a promise, against 5 |
| A small rule for each find. *Argued* | Two of the finds need standing seats, which are the only large piece |
| **A seated host votes for as long as it runs** | Chosen. In the study's 100 seasons, 3 went dark, against 47 |

## What was built

- The host keeps each feed's papers and promises, open or closed. The study passed them between the feed and the host at each opening; one owner needs no such step.
- The leader calls on its link any seat whose ballots do not come through the feed. All feeds share one message a link, and at most eight rolls go to a host in a tick.
- The roll is never wiped. A survivor signs one for itself alone. A source that is not on the roll needs the vote of one that is, since those need not fear it.
- Half of the relays hold a fence, and a returning source needs most. A flag in the roll says so once every source knows the rule.

Beyond the study:

- Its rule for unlisted sources would have stalled a feed that a plan moves to other sources. If all on the roll are revoked or off the feed, the first source needs nobody's leave, as in a new set.
- An edge in a large set has no link to the sources, so it dials them when it closes a feed and has a seat.
- A voter that drops a revoked author's roll counts as having lost its disk, and so stays against both sources until the next roll.
- Nodes of 0.4.0 are not refused. They have no seat, which needs no code. Refusing them would have ended upgrades on air from that release, for no gain in safety among the rest.

## What it costs

| | 0.5.0 | now |
| --- | --- | --- |
| 30 `takeover` at 1 Mbps, from 77100000: frames missed; worlds that keep every promise | 18; 29 | 23; 29 |
| 30 `splits`, from 77200000 | 290; 25 | 264; 26 |
| `either-source` 9003 | 4,680 | 0 |

The first two rows were taken before [the mend](bugs/freeze-after-thaw-costs-a-second.md) that gave the third.
On real processes, three upgrades on air from 0.5.0 lost no picture: of all hosts, of the sources alone, and with the standby away, when the stored roll still bound the leader.

By arithmetic, a closed feed costs each relay two calls a second of about 30 bytes, or each seat five while the sources are apart. Nothing was measured at size.
When a leader is lost at night, its relays open each feed for a minute. A standby that has never met the first source needs `take-lease`.

## What failed

- **A source with an empty disk was to wait out a vote that it may have cast across a fence.** That closes an overlap of one second, after a meeting that no voter heard, if the disk is lost and the source is back within that second.
  `dark/standby-returns` then missed 100 frames, and took 2.2 s where 2 are promised. It was taken out, and the overlap is in the limits.
- **Two simulations that demand every frame failed by a new draw of their packets.** With eight other seeds for its packets, `takeover` 9600017 missed frames in two, before and after (17 and 34, against 391 twice).
  In the one such loss of 391 that was traced, the restart took 383 ms, but the last beacon that the source found was 145 ms older than its death. So a quick restart now has 0.6 s, and votes are provisional for 0.1 s more.
  Its own seed also turns on one spare that leaves as its source is cut off, and a later draw lost another race, after which the standby never led. Its test was changed for a while, and is as it was again. A second test runs that world without the two races. With twelve, `feeds` 5 missed in one before, and in two after. Its own seed failed at one step, and passed at the next by no merit.
- **So did a third, at another change of traffic.** In 24 seeds of `found/far-voters`, 0.5.0 misses 59 frames in two, and this 40 in three. In the seed that failed, all were spares from before the successor's epoch. A second test counts only that epoch's frames.
- Those two tests still fail, and are marked as open.
- Of 1,000 seasons from seed 1000, at the first commit, none had two signers. Seven were dark. Five of those were read, and were of the kinds below, or followed a revocation of the only running source's key.

## Left

- Most seated sites are switched off within 4 s of a source's loss, or no voter runs. No running host can tell that from the smaller side of a split. To let the relays decide alone would stall the larger side of other splits.
- A split begins in the round trip in which the roll changes, and the two rolls favour different sides.
- A first source with no roll signs, since a new set must start without its standby.
