# Few relays for each feed

Figures are frames missed at sites, summed over the seeds, and simulated unless marked. Few seeds were run for each trial, on a crowded machine, so only large effects show.
The worlds are in `scenarios/cliffs`.

## The problem

Every relay could carry every feed, and none knew who had it. In `tournament-takeover` a feed for seven hosts flowed to 11 to 17 relays, the wire was 3.35, and seeds 1 to 3 missed 0, 33 and 11.
The needless copies also filled processors: `small-cores` missed 5,942 of 9,000 with no fault.

An earlier trial read a fixed list for each feed from a file, and hid all other relays from every node. It missed nothing in those two worlds or in `far-ground`, at wires of 1.86 and 2.5. It replaced no relay, and needed to know the takers beforehand.

## The design

The leader signs [a short list](../docs/architecture.md#short-lists) in the directory's pages. Its host spreads all its feeds' lists over the relays in its own part of the turn.

| choice | why |
| --- | --- |
| Edges name their nearest region, and relays count them | The table of rights has regions only with a plan, and a site's region often has no relay. Only an edge with a right can speak in a feed, so a grant on air needs no rule of its own |
| The list is a cost, and hides no relay | Pins and lone paths work as before. Unlisted relays still follow the feed, so the lease's roll is as wide as it was. A roll of three relays and one edge would go dark with the leader's region |
| No list while any relay runs 0.4.0 | Such a relay does not tell of its edges |
| A lone edge has no reserve relay | The seat that its dead relays leave at the source is enough. Its gain was not measured by itself |

## What each change gained

| change | world; seeds | before | after |
| --- | --- | --- | --- |
| List the regions of the relays that edges use | `far-ground`; 101 | 1, wire 3.97 | 8, wire 4.11 |
| List their nearest regions instead | the same | | 0, wire 3.74 |
| An unlisted relay costs 9 s, not 1 s | the same | | 0, wire 3.36 |
| It costs an edge 40 s, more than a starved relay | `small-cores`; 101-103 | 5,378 | 1,200 |
| A lag behind a full supplier does not count towards shedding. Measured with no lag counting at relays | the same | 1,200 | 0 |
| An idle, unlisted relay probes seldom | the same, taken out of that last run | 605 | 0 |
| Relays gather for each other, and orders are spaced, at a supplier that is short of time | likewise | 102 | 0 |
| No escape to a roomy unlisted relay while a listed one is short of time | the same, with the escape built | 85 | 99, and 0 in two seeds of three |
| Measuring no unlisted relay at all; not kept | the same | 1,200 | 1,192 |
| An edge waits up to 2.5 s for the list before it wakes a relay; taken out | `small-cores`; 101-102, against 101-103 | 105 without | 66 with |

**Wrong guesses.**

- That edges' suppliers show where the demand is. Edges fled full relays, the leader listed the regions that they fled to, and the new copies filled those. Seven of eight relays were listed.
- That the leader should list one more relay when the listed are 80% full. Eighteen feeds did so at once. An edge now goes to an unlisted relay itself, if that is under half full.
- That waiting for the list was free, since an edge waits for its clock anyway. On real processes an independent check saw a granted feed's first frame take up to 3.1 s for 0.3 s, with a false cause in the log.
- That `small-cores` failed by needless copies alone. With three copies a feed its relays are still 80 to 100% busy, and shedding took whole feeds from relays that were coping.

## The first copy

In `one-copy` the source has one seat for each feed. Both ways are in [a patch](trials/name-the-first-copy.patch).

| the source's offer names | `one-copy`; 101-116 | also |
| --- | --- | --- |
| nobody | 1,056 | |
| the relay that has the seat, and the others leave the source to it | 1,153 | `one-seat` loses 20 to 27 frames, where 12 are allowed |
| that, and always the nearest relay, in order | 52 | the same breach. `small-cores`, 101-103: 39 to 1,094 |
| only a much nearer relay, at any time | 16 in 101-132 | `one-seat` loses 23 in one seed |
| **only a much nearer relay, in the feed's first 8 s** | 88 in 101-132 | `one-seat` holds |

**A wrong guess:** that the source was mobbed. The frames were lost where the seat had gone to the far relay, which happened to ask first. The standby then heard of the death by way of that relay, and its backlog had the long path too.
A relay that is short of room does not bid: all feeds had moved to the three relays beside the source. Nobody is named as next, since the seat already goes to the nearest relay that asks.

## Where it stands

| world; fresh seeds | missed | wire | measured |
| --- | --- | --- | --- |
| `tournament-takeover`; 101 | 0 | 1.76 | with the edges' wait, and before the first copy was handed over |
| `one-copy`; 201-220 | 60, in two seeds | | with the wait |
| `small-cores`; 201-220 | 303 of 60,000, in thirteen seeds | 3.46 | with the wait |
| `small-cores`; 201-203 | 122 of 9,000 | 3.48 | as it is |
| `far-ground`; 201-203 | 1 | 2.77 | as it is |
| `far-ground-worse`; 201-203 | 53, in one seed, which was not traced | 2.93 | as it is |

Random worlds from seed 8800001 were run with the wait, and beside the code of that morning. So the difference also holds the day's changes to seats and to the lease.
Of 33 `feeds`, 24 kept every promise before and 30 after, and 10,377 missed became 144. Of 35 `takeover`, 29 did and then 24, and 103 became 3,533.
One world lost 3,264 of those, and loses none now. The other four that newly broke were not traced. The sweep was cut short, and `mixed` was not run.

## A fault that the lists did not cause

With the lists, `flapping` missed 62 frames at an edge whose main path lost 60%. No relay was needless there. The probes' meter takes six or more lost in a row for an outage, so it read 4 to 6%, and the edge stayed and took its line for full.
A main supplier whose probes go unanswered while its packets arrive with heavy loss is now left, if the backup's probes are answered. With that fault alone, 48 seeds missed 261 frames in six seeds before, and none after.
The meter still reads such loss as slight, so the edge may go back to that relay after its rest, and leave it again.

## What is left

- `package` cannot reach a wire of 2.2 while a backup relay draws the feed. Its edges take 1,210 Mbps, and one relay's and the standby's copies of 730 Mbps already make 2.2 before headers and repair (calculated). It would take backups that are woken only in need, which was not tried.
- In `feeds` 5, an edge's last feed is slow to return after a throttle. That world broke in three of six packet seeds before this work, and in two after.
- Nothing was deleted. `share_of_copy`, `Room::takers`, the second half of `cost_of_starving` and the hellos that wake relays now serve sets with no list, and unlisted relays.
