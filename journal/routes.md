# Who gets which feed from whom

All figures are simulated, and from one seed unless more are named. "Before" is `6d78f7b3`.

## Backups that fail apart

With three relays on each continent, an edge's main supplier and both backups stood in one region. Frames missed at 500 ms:

| | `region-outage` | `region-loses-source` | wire |
| --- | --- | --- | --- |
| before, by an independent check | 131 to 140 | 105 | |
| the second backup in another region | 35 | 28 | 1.56, 1.58 |
| **and always in the plan, at its last chance** | 0 | 0 | 1.61, 1.64, in a shorter run |

We had expected the first step to be enough. But the plan left out a second backup whose last chance came before the main supplier's repairs,
until that supplier fell quiet. A relay that has lost the source goes on sending repairs for 200 ms, so it fell quiet too late.
Only the second backup goes elsewhere, since at a low latency only a near first one has time for repairs.

A small copy of these worlds still missed 10 frames in 32 runs. The scout dropped a server and drew it again at once, and an old answer made it
a supplier with a round trip of zero, which pushed the far backup off the ladder. With that mended, the 32 runs missed none.

## Feeds that go only where they are needed

`long-tail` has 24 feeds and ten relays. A copy is one relay drawing one feed.

| | copies at 10 s | wire | missed |
| --- | --- | --- | --- |
| before | | 9.1 | 627 |
| takers share the cost of a relay's copy | 211 | 9.0 | 502 |
| and only edges wake backups (14 s) | 120 | 6.5 | 115 |
| and the host's one uplink budget (14 s) | 87 | 5.1 | 0, and 68 in three more seeds |

We had guessed that the shared cost would do it, and alone it did nothing. A relay woke a backup, which woke its own main supplier, which woke a
backup: the rings kept each other awake. Now the relays that draw are those on some edge's ladder and those above them.

Cold backups, woken by the first order, were weighed on paper. They would save up to two copies in three, but add one and a half round trips to a
failover, and would all wake whenever the source pauses.

The 68 frames were lost when the one relay with a seat at the source died. All below it starved together, but a node had fresh word only from
those on its ladder. So it left them for idle relays whose last offer, up to a second old, showed no trouble yet. A relay now counts as starved
until it shows a newer frame than a starved one has. Four seeds then missed 47, all in that same seed, so we have not shown
what this gains by itself. With a source of 1.3 times the sum, and before this rule, the last feeds missed 558 frames after the death;
at `9e5e5548`, 75.

## Many feeds in one datagram

In `twelve-feeds` each feed sent its own orders and probes, and more of them when it lacked frames. Slower asking had been tried, and still
missed 38% at 700 Mbps. Messages of one turn now share a datagram, so asking faster adds bytes, and few datagrams.

| | missed at 1,000 Mbps | at 700 |
| --- | --- | --- |
| before, by an independent check | 38% | 89% |
| bundles, with orders and probes on a grid | 0, in 2 s | 21% |
| and clock probes on one beat, and the host's one uplink budget | 0 | 0.55%; 1.4% and 0.14% in later builds |

A relay of 700 Mbps has 68,000 of the simulator's units of work a second. With no overload it spends, in thousands:

| | hearing edges | answers | clock probes | hearing the source | beginning runs | packets |
| --- | --- | --- | --- | --- | --- | --- |
| bundles | 6.6 | 4.1 | 7.3 | 12.6 | 15.4 | 21.0 |
| and the clocks' beat | 4.8 | 4.0 | 4.4 | 12.4 | 15.7 | 21.0 |

That is 91% of the core, and a relay seats children up to 85%. Most of what can still go is the beginning of a run for each feed and child.
The simulator charges by the datagram, so it flatters bundles by the time that each message takes to read. Real processes were not timed.

Each feed still measures its own paths. A host with one feed uses neither bundles nor the grid: with the grid, 167 of 200 reboots behind an upload were
back in time, where the test asks for 169.

## Behind a geostationary satellite

`geo` is not mended: at `9e5e5548`, six seeds missed 0, 3, 0, 50, 0 and 20 frames. Its round trips of 630 to 900 ms leave no round of repair, so a far main supplier guards each symbol twice, for the reserve and
at the last chance, and takes 13 to 18 Mbps of a line of 20. The backup gets the rest until the main supplier is known to be silent, which takes over 100 ms.
It has about 60 ms to spare. Two whole flows would take 17.2 Mbps before any parity. One early guard, and the whole line for a backup at its
last chance, are the next things to try.
