# Many feeds on one set of nodes

## The problem
Two matches, each with a low-rate feed, to 60 sites took 264 keys, files and processes. The feed's name was in every
certificate and handshake, and `Node` owned the links.

## The shape (26ec639)
A `Host` owns the links, the controls and the stated rates. Each feed is a `Node` that sees them through a `FeedView`.
The view is the one place that tags messages and decides who may have to do with the feed, so the clock, the puller and
the source changed by one rename. Feeds share no timeline, so one source's clock cannot disturb another's.

## Saying which feed a packet is of
| option | bytes | why not |
| --- | --- | --- |
| a hash of the name | 2 | Among 64 feeds two collide 3% of the time, and the cure is to rename a match |
| numbers from a signed catalogue | 1 | Every node must hold the catalogue before its first probe |
| **the sender's own number, introduced on the link** | 2, and 0 for the set's own feed | chosen |

These were weighed on paper. Numbers only rise, so a lost introduction can never make one feed's packet pass for another's.

## Who may publish
Listing the feeds in the certificate would have changed a stored format, and put up to 256 more bytes into each handshake
and epoch's record. Instead a source has one more certificate of the old format for each feed, with a key derived for that feed.
Frames, beacons, lists and controls are then bound to their feed with no change to what is signed. A source that does not
publish the set's own feed has no signing key in its own certificate.

## Finding a feed that a relay does not carry
The first thought was a second list of servers, for the whole set, which nobody was there to sign. It is simpler for each source to
link to every relay: links are cheap, and a handshake proves each address. Each feed's signed list then has all relays, and
any relay already has a link to the source when it is asked. That costs a packet a second each way for each pair.

## Carrying only what is wanted (9f6b2e4)
An edge measures seven relays, and a relay twelve. If a probe made a relay draw the feed, all would draw all. So a relay is closed,
idle (beacons and clock, no symbols), a server's backup, or serving, and only the last wakes a backup of its own. An idle
relay advertises the frames that it could have, so the puller's choice needed no new case. At first it guessed them from the time. When a
source died, idle relays passed their guesses round, and the standby waited 1.16 s and cost an edge 11 frames (simulated). Now a relay repeats
only its supplier's word, and says how old that is (097bfa5). With 11 feeds and a source's death, four seeds went from 11 to 23 missed at the worst edge to none. Relays pass on how long ago an edge last
asked, which only grows, so they cannot keep each other open.

Simulated, one seed each, with a relay's death:

| world | missed | an edge receives | relays that draw a feed | wire |
| --- | --- | --- | --- | --- |
| `match-day` | 0 | 1.21 of its feeds | all 4 | 1.36 |
| 64 feeds, 15 relays, 20 edges, 4 edges a feed | 0 | 1.19 | 7.3 copies leave the source | 3.33 |
| 11 feeds, 20 relays, 40 edges, 8 edges a feed | 0 | 1.19 | 8.5 copies | 2.21 |
| the same, preferring relays that draw already (0924feb) | 0 | 1.20 | 8.2 copies | 2.19 |

The preference was dropped: at a start all relays are idle alike, and once chosen none is. So a feed with few edges still costs its
region's relays and about as many backups. That is the price of losing no frame when one dies.

## Sharing a line
The first rule gave every feed its bare need before any had headroom. A test of a greedy feed showed the fault: an overloaded feed took
the headroom of a healthy or more important one, which would lose frames at its next keyframe. Strict priority, even among equals, is
shorter too (3982152). Each feed gets two figures. It sends within its share, and shares add up to the line. It admits children by
what it would be given, or a small feed would refuse a dead relay's children on an almost empty uplink.
