# Spares, dead ends and full processors

This goes on from [backlog.md](backlog.md), [false-limits.md](false-limits.md) and [clumps.md](clumps.md). Figures are frames missed, and simulated unless marked.
Single runs swing tenfold with any change, so only large effects show. Every trial is in [scarce-servers.patch](trials/scarce-servers.patch), where `XX(NAME)` reads a switch from the environment.

## The problem

We traced each node's ladder and each server's seats in the worlds that broke a promise.

- **Spares fed on themselves** (`feeds` 5). A follower behind a full relay had the leader's frames late, and signed spares. Relays passed on both, spares first, which made the leader's frames later still.
  The follower also looked like the freshest supplier, so relays moved to it. Edges took 2 to 3 times the feed's rate.
- **The source's only copy went to a dead end** (`feeds` 9600010). A relay sagged to 14 Mbps, and kept its seats for feeds that it had no room to pass on. Another, with 81 Mbps, waited below it.
- **Short sends filled processors** (`twelve-feeds` at 700 Mbps). The reserve for a dropout left about half of the gathering that is worth while.
- **A restarted leader waited a second for an understudy that had been cut off** (`takeover` 9600017).
- Of 18 broken worlds in 100 each of `mixed` and `takeover`, ten lose frames at thin edges. The three that we traced have jitter of over 20 ms.

## Kept

| rule | seen in | before | after |
| --- | --- | --- | --- |
| A relay drops a spare once the leader's copy is whole (`DROP`) | The world of `feeds` 5, seeds 3 to 8, for 7 s | 248 | 201 |
| Or instead, a supplier that lives on spares costs 1.5 s more in a free move (`ONSP`) | the same | 248 | 402 |
| Both, with the next three rows | the same | 248 | 22 |
| An older stream's parity gives way to the newest one's symbols (`BEH`) | Five hard `takeover` worlds, most cut short. With no change, 572 | 426 | 266 |
| A relay that seats nobody while a relay waits says so, and ranks as sick (`DEAD`) | The world of `feeds` 9600010, two seeds, for 12 s | 2,072; 1,521 | 882; 394 |
| A second trial that meets a queue sets the limit by what it carried. A line of 70 Mbps had stayed at 52 (`TRI`) | `feeds-uplinks-sag` for 10 s, one seed; within chance | 3,585 | 3,032 |
| An edge gives a relay whose processor is over 60% full its reserve's slack, for gathering (`GATH`) | `twelve-feeds` at 700 Mbps, for 4 s | 563 | 0 |
| An understudy counts as gone after 650 ms, not 1 s | `takeover` 9600017 | 136 | 0 |

The first two rows are within chance by themselves.

## Not kept

| idea | result |
| --- | --- |
| A backup sends no spare that is due before the first hole (`ASK`) | Thirteen runs: 554 to 1,300. `takeover` 9600075: 0 to 57 |
| A follower prefers a near supplier (`NEAR`); a follower costs 1 s more as a supplier (`FOLL`) | `feeds` 5 as above: 33 to 119; to 716 |
| A free move waits for a fresh offer (`FRESH`) | 33 to 95. `feeds` 9600004: 180 to 757 |
| Needed copies leave room for offers and orders (`OTH`) | 33 to 234, and 180 to 1,405 |
| No reserve from a server that is full (`FULLRES`), or short of time (`NORES`) | Eight hard runs: 12,183 to 12,463. No change |
| `GATH` for feeds of any rate. It now holds only where the longest gathering does not fill a send | At 8 Mbps, a sudden crowd cost the earlier edges 5,102 in eight seeds, from 2,273 |
| A backup stays while the main supplier fails (`STICK`) | `found/keyframes-on-narrow-lines`, four seeds: 72 to 79 |
| On a choppy line, distance counts thrice (`RT`) | Eight broken worlds with thin edges: 153 to 233 |
| There, the main supplier's losses keep no room from backups (`CLAIM`); 35% of the headroom for parity (`PAR`); both | The same: 163; 125; 76 |

**A wrong guess:** that the last row halved the loss. Worlds that were picked for breaking do better after almost any change. On all 200, with the rules for spares, 176 then kept
every promise where 182 had, and one missed 1,044 frames.

## Where it stands

[The results](results-before-0.5.0.md#hard-cases) have the figures on fresh seeds. They were measured just before `GATH` was confined to slow feeds.
On those `takeover` seeds, the code before this work kept 91 of 100 and missed 119 per million; now 94, and 253.

## What is left

- Thin edges in heavy jitter are still the commonest breach, and nothing above helps them.
- In `takeover` 9600077 a source leads 0.4 s after its restart, and waits for a keyframe. The last leader is back 0.1 s later, and could go on at once if it took the lead again.
- In `feeds` 3, four full relays form a chain, and each adds a backlog. It misses a third of its frames.
- With a core of speed 0.03 for three feeds, an edge misses half of each, and a source all. An edge could give `Downlinks` its processor's rate, as a relay gives `Uplinks`. That was not tried.
