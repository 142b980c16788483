# One meter for each path

Figures are simulated unless marked, and few seeds were run, on a crowded machine. The worlds are in `scenarios/cliffs`.

## The problem

Each pair of a host and a feed cost 64 messages a second, or 3.2 million at 10,000 sites of five feeds. The lab's count by kind showed 37 of the clock's, 15 probes of suppliers, 12 orders, and 1.5 reports and ballots.
The clock's are not this entry's subject. And in `kiosks` nearly every site missed a frame of the feed of 6 fps, whose relays left a dead source 220 ms after those of the others.

## The design

The aim was one probe for the host that lists every feed's frontier. That was not built, for three reasons.

- All feeds' probes already leave in one datagram. A list would have changed the count of messages, and hardly a byte or a cycle: the server must still work out each feed's offer.
- A frontier matters only in a search, and then every feed asks every 20 to 50 ms anyway.
- A new probe would need a second way of measuring for servers of 0.4.0.

So the probes stay as they are, and the host pools them. What is saved is the probes that are never sent: [the keeper](../docs/architecture.md#one-meter-for-each-path) measures a path for the feeds that are at rest.

| choice | why |
| --- | --- |
| One probe of each datagram counts for the loss | Answers come in several datagrams. If any one counted, a relay with many feeds would look half as lossy |
| A feed keeps the numbers of its own probes, and only they make a supplier silent for it | A server may ignore one feed, as just after a grant. That feed's quick probes would have made it look dead to all |
| Transits by a clock that is not locked are left out while another feed's is | A new feed probes fastest, and would fill all twelve samples with guesses |
| Sources are never left be | A standby goes by its probers' news in taking the lead |
| The main supplier is asked as often as before | Its answers bring the beacons, which the lease goes by |

## What each change gained

`rest-8`, one seed, a second at the mean edge. Each row has those above it. [A patch](trials/one-meter-switches.patch) turns each off.

| change | probes | orders | its kbps; a relay's | wire |
| --- | --- | --- | --- | --- |
| before | 123 | 95 | 333; 1,816 | 2.300 |
| one meter, and one test of the packet size for all feeds | 123 | 95 | 332; 1,551 | 2.255 |
| feeds at rest leave backups and candidates to the keeper | 79 | 95 | 313; 1,416 | 2.214 |
| orders pause while nothing is lacking | 80 | 81 | 302; 1,421 | 2.211 |
| an order carries the probe | 58 | 81 | 296; 1,431 | 2.209 |

The last row is mostly a matter of counting: the offer still comes. With 32 feeds, probes went from 484 to 159 and orders from 388 to 312. With reports and ballots that leaves 150 and 520 a second beside the clock's,
and 188 and 558 with one clock for all feeds, where there were 524 and 2,092. So **the aims of 160 and 450 are missed.** By this entry's changes alone, an edge's and a relay's CPU time fell by about 7% and 11% there, in one run each.

Of the orders that remain, 38% are paused ones, 31% are the keepers', and 21% list holes that the supplier knows of. Pausing those too should save a seventh of all (calculated), and was not tried.

## The slow feed

**A wrong guess, which an earlier study shared:** that it lost its frames by noticing deaths late. Traces showed two other causes.

- An edge gave each feed its part of the line by rate, so a keyframe of 46 kB came at 1.3 of 14 Mbps, and took 290 of its 480 ms. The plan knew that, found no time to ask a backup, had no room to let one flow, and so had none.
- When the main supplier went quiet, the first backup was given all that was left of the line. That dropped the rung in the other region, though the first backup had died too.

| `kiosks` | seeds | frames missed | runs that missed none |
| --- | --- | --- | --- |
| before | 101-104 | 177 | 0 of 4 |
| with the host's silence and meters alone | 101-104 | 171 | 0 of 4 |
| as it is | 201-220 | 1 | 19 of 20 |
| without the keyframes' pace | 201-210 | 219 | 2 of 10 |
| without the rung that is kept apart | 201-210 | 8 | 7 of 10 |
| without the host's silence | 201-210 | 0 | 10 of 10 |

So the shared silence gained nothing that these runs could show, nor in `arena`, at 9 frames in 12 seeds either way. A trace shows the slow feed asking its backups about 110 ms after the death, where its own frames would take over 225.
It still changes its main supplier only when another has a newer frame. An earlier build missed 8 frames in seeds 101 to 140, in five runs.

The first form raised a thin feed's share itself. That broke the rule that shares add up to the budget, and let backups send more copies: the wire was 1.72 for 1.69. Now only the main supplier's pace is raised, and the backups' once it is silent.
What is left falls in the takeover. In the two runs that were traced, one was the thickest feed's keyframe, which has to come a second time as a spare, and one the first frame of the new epoch.

## No frame for a message

| worlds | missed before | after | kept before; after |
| --- | --- | --- | --- |
| `tournament`, 64 s, 2 seeds; `tight`, 44 s, 4; `two-lines`, 70 s, 2 | 0 | 0 | all |
| 30 of `mixed`, from 9100001 | 145 | 114 | 27; 27 |
| 40 of `feeds`, from 9100001, with the first form of the keyframes' pace | 3,106 | 2,143 | 26; 26 |

Five of the worlds that newly broke were run again with other seeds for their packets. `feeds` 9100028 looked worse in its first 21 seeds, at 891 to 2,386, and in 51 it was 4,880 to 4,557.
`mixed` 9100023 went from 76 to 107 in 18 seeds, which does not settle it. The other three missed about as many, or fewer.

## The source

`collect-bench SITES 5 35`, real, one run each. It leaves out sockets, the clock and the feeds themselves.

| | 1,000 sites | 10,000 sites |
| --- | --- | --- |
| reports a second | 1,300 | 6,000 |
| the feeds' thread | 1.6% | 7% |
| the collector and the writer, before | 21% | 264% |
| after | 18% | 103% |

The collector has one thread, and reviewed every node of every feed ten times a second, so it would have fallen behind from about 4,000 sites. It now reviews an edge that answers only on news, when its report is overdue, or before its right ends.
Snapshots are spaced by 50 µs for each node. The two were not measured apart. **The aim of twice the traffic and work is missed**, at 4.6 and 5.7 times. At 1,000 sites the writer takes a third.
Each site's record has an entry every 10 s for each feed, which is 5,000 a second, and no period of reports changes that. A period over 8 s would also lose more of the record of a host that dies, so it was left.

## A thousand real edges: not reached

`lockstep-lab run scenarios/cliffs/shops.toml --set 'region.*.edges=200' --seconds 13` is 400 edges of five thin feeds. On 32 quiet cores the lab could not carry even those: it delivered packets 2 s late in the mean, its sockets lost up to two million,
and nearly no frame played, in three runs each of `d7c93e98` and `8ec602c2`. So the runs say nothing of the promises. Whether the start's burst or the steady traffic overloads the lab was not traced.
An edge took 4.5 to 4.7% of a core before and 4.3 to 4.5% after, while it searched. At that rate a thousand need over 40 cores (calculated), so they need several machines.
Thirty edges on four busy cores missed no frame through a relay's death, and each took 4.6% while it played. One frame left 10 ms late there, before the measured time.

## Plans

[decisions.md](../docs/decisions.md) has the figures of `plan-bench`. A grant, and a plan that changes a tenth of 10,000 sites, are in force within 5 s. One that changes them all takes 12.8 s, since every server gets all 11 MB at 45 Mbps.
Parts would have to leave the entry, and every server must come to the same root of the views, so that needs a new level of the wire.

Of a grant's 300 ms at a relay, the views take about 160, packing the log for the disk 47, and the new table 32. Keeping the edges' own pieces between entries might save a third. Only a helper thread would end the stall. Neither was built.
