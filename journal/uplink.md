# Sharing a server's uplink

## The problem

At `f25bca8` a full server refused newcomers, and an orphan lost round trips finding one with room. With backups that may be asked at any moment,
a refusal comes too late to be of use. But serving everyone evenly lets orphans spoil the frames of edges that had no fault at all.

All figures are simulated, unless they say otherwise.

## The rule

Nobody is refused. Subscribers that fit are *members*, and all others are *guests*. Members first get what they cannot do without, then guests do, and
only then does anyone catch up with time in hand (`6f9bd33`, `c37e47a`, `36a14f9`).

| what failed first | why |
| --- | --- |
| members served in full before any guest | A member that was catching up with time in hand starved guests at their deadline. |
| a share for every subscriber | A dead child held its share for a second, exactly while its neighbours needed it. |

## How much uplink a relay needs

`found/tight-42` gives each relay 42 Mbps, which is about 1.3 feeds for each edge that it has after another's death. It keeps every promise in 29 of 100 seeds. The orphans
all catch up at once, over lossy paths, so 1.3 feeds leave almost nothing beyond the feed and its repair. At 46.4 Mbps, or 1.45 feeds an edge, it
kept them in 98. That figure is now one constant, which the doctor and the wall both use.

## A debt that stopped a takeover

The independent audit killed a leading source on real processes, and every edge lost 37 to 67 frames. The simulator had never shown it. The standby also led a
second feed, so its stated uplink was divided by need, and the feed for which it only stood by got about 0.3 Mbps. Our reading of its counters is that
its small messages came to more than that for two minutes, and the token bucket kept the whole debt: it sent almost nothing for half a second, and then 52 Mbps.
We did not reproduce it in the simulator, where both feeds have one leader.

Two rules were wrong (`a9b040f`). A line forgets what has left it, so a debt is now at most 50 ms. And a feed that needs nothing now may be asked to fill in at
any moment, so half of the spare rate is spread evenly.

## One meter and one budget for each line

### The problem

An independent check let a source's line sag to 40 Mbps under four feeds of 4 (`cliffs/feeds-source-sags`). The line was offered 3.35 times its rate, and
the first feed missed 86% of its frames. Each feed had a gauge that read its own bytes and was charged with those of all, and the host served feeds by name.
Stated rates were divided into a share for each feed, as above, and each feed then seated as many relays as its share held.

### The design (`4ad4cd49`)

| question | chosen | weighed on paper, and not built |
| --- | --- | --- |
| What measures the line? | Receipts in the orders, filed by the time of sending. The host knows what it sent then, so the nearest children's loss gives the rate. The first limit came 0.25 s after the sag, and was within 10% after 0.4 s | The sum of the children's received rates, as the gauge had. It is right only once the farthest has reported |
| Who spends it? | The host, in rounds over all feeds, from one bucket | A bucket for each feed. What one leaves is lost to the others, and a keyframe is paced at its feed's share |
| Who is seated? | Every feed's needed copies in order, and then further relays | Feed by feed. Four copies of the first would take 26 of the 40 Mbps |
| How is room found again? | A trial of 200 ms at 1.3 times, then 1.8 and 2, each judged before the next | A steady rise. With children 380 ms away it overshoots by more than a flood allows |

### What failed on the way

Each row is one change to the one before. The sweeps are small, since the machine was shared.

| fault | seen as | mend, and what it gave |
| --- | --- | --- |
| Further copies that were behind could take twice their seat, ahead of later feeds' first copies | The last feed missed 451 frames after the sag | Only needed copies may. None missed, in six seeds |
| All relays left the full source for each other, and it then had no subscriber to seat. Its own overflow also made them all look sick. And a policer's bucket let the first trial pass | 1,818 missed in three seeds behind a policer of 30 Mbps | The nearest relay that asks is sent the whole feed; nobody is sick just after an overflow; only a second trial raises the limit. None missed. These were not tried apart |
| One thin relay, or two thin edges that asked a backup, set a limit for the whole host | Ten simulator tests failed. One relay of 274 Mbps believed in 3 | A limit needs four edges, or a relay and anyone else |
| **Jitter was taken for a queue**, and a limit outlived its sag until the source next took over. Both were in the first landing, and no test showed them | `worlds ailing` 1 to 20 missed 18,808 frames, from 214. `mixed` 9001 to 9060 missed 4,355, from 190 | A limit paces only within 1.5 s of showing itself: 5,728. With each path's jitter taken off, and later changes: 302. `mixed` 9061 to 9130 then kept 62 and missed 128, against 61 and 176 before the redesign |
| A relay's own meter took the source's overflow for a limit of the path, and rationed the last feed to nothing | None of three seeds kept | The server says that it is the narrow place. Eight of eight |
| A standby took a feed 0.6 s into the sag, while the leader was still settling | One to four takeovers in each of four worlds | While it signs spares, it waits until no relay has had the leader's stream whole for 3 s. None in four seeds of `feeds-source-sags`. With a second encoder it does not wait |

**A wrong guess:** that a window in which the host had already slowed down still measures the line. It reads 13% too low, and each such reading slowed the host further.

### What is left

Seeds 101 to 103, for 10 to 12 s:

- `feeds-uplinks-sag` keeps no seed. The first feed missed 0, 16 and 0 frames over 20 edges, and the second 40 to 69, as its edges moved. The third is owed too, and missed 15 to 32%.
  Three feeds to 20 edges take 60 seats. The four relays have 56, so that needs every seat on five continents and some of the source's, within one latency of the sag.
- A source that falls at once to exactly 1.4 times its feeds, a fifth of what it sent, keeps three of four whole. The last loses 0.4 to 1.2 s at each edge, since the line
  has 15% with which to make up for the time until the sag is known. One seed also flooded the line, at 1.23.
- With room for two feeds of four, the first is whole, and the second lost about half a second in two seeds. The others were back later than 2 s in two seeds, and two flooded at 1.15.
- A queue of a second that fills four times as fast as it drains holds up the news of itself, and every feed lost frames.
- A source that is throttled far below one feed can still flood its line (`worlds ailing` 5, 16 and 17).

## A server's thin lines

A server whose line is too thin for one child says how thin, and the child stripes the feed over the server's lines as it does over its own. `found/stated-server-lines`
then kept 6 of 6 seeds, and `found/thin-server-lines`, where the rate has to be measured, 12 of 12.

## Large keyframes on narrow lines

`tight` at 450 ms, with keyframes of 14 frames and edges' lines of 25 Mbps, cut to 14 edges and 36 s. Frames missed in seeds 1 to 6, with [the switches](trials/keyframes-on-narrow-lines.patch):

| change | missed | kept |
| --- | --- | --- |
| none | 235 | |
| the first backup may use the whole line | 168 | no: the line was offered 0.9, from 0.75 |
| **a backup counts as in time only if it is so after a keyframe's time on the line** | **80** | yes |
| the same with twice that time | 215 | no: too many edges are left with no backup |
| that, and the whole line for the backup | 98 | no |
| that, and the last parity starts sooner on a narrow line, by 0.3 rows a symbol | 77 | |
| the same, and half the line at least for the backup | 138 | no |
| **that, by 0.6 rows a symbol** | **52** | yes |
| controls, with no change: wide lines; keyframes of 6; a source of 1,000 Mbps | 0; 30; 165 | |

Only one seed of six keeps every promise, and none of six fresh seeds of the whole `tight`, which missed 50 to 115 of 432,000 frames. So this is not solved. We had guessed that backups were short of rate, but more rate mostly buys copies of what is on its way.
A keyframe takes 62 ms of the line, and 95 with the parity for a burst. A far edge has about 190 ms, so two suppliers that both send it leave nothing. Most of what is still missed
is a keyframe at an edge 340 ms from its supplier, or just after a change of supplier. That is an estimate, and no proof of a floor.
