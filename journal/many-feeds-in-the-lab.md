# Many feeds in the lab

The lab printed "Every promise was kept" for `feeds-line-sags`, whose thin lines were offered seven times their rate and could decode 3 to 6% of
any feed. A throttle under 1.4 times the sum of a node's feeds excused all of them, and nothing judged a flood. Figures are simulated unless they say otherwise.

## What is owed

A throttled line owes each feed for which it has 1.4 times the sum up to that feed, in the file's order. A stated cap still excuses nothing.

That rule alone was wrong for servers. In `feeds-uplinks-sag` it owed all four feeds, though all servers together can send only 1.16 times the copies.

| a later feed is owed while | feeds owed there |
| --- | --- |
| each line has room for it once | 4, which cannot be delivered |
| the relays have 1.4 times the edges' copies | 2 |
| **all servers have 1.4 times the edges' copies and one relay's** | 3 |

The last is the strictest that can be met. It needs the source to serve some edges itself.

## What is a flood

"Over 1.1 times its rate, for 5 s" can be read in two ways. A mean over 5 s cannot be kept just after a line falls to 3% of a feed, since one round trip's
packets are then ten seconds' worth. Five seconds in a row lets a flood through that comes in fits: a line of 0.22 Mbps was offered 28 times its rate in the mean,
and only 1.5 in its lightest second. So the mean is judged, and for spells that begin in a limit's first 2 s the lightest second.

Two tests had floods that nobody had seen: that one, and `flood-6` at 1.12.

## Random worlds of many feeds

`worlds feeds`, seeds 1 to 50, on the product as it was before lines had one budget: 4 kept every promise, 46 missed frames and 26 flooded a line. A world took 13 core-seconds.
Most missed frames before any fault. The guess was that control traffic swamps such thin feeds. It was mostly wrong: with every rate four times as high, 10 of 11 failing worlds still failed.

## The simulator's speed

Core-seconds in user mode, three runs each, side by side on a busy machine. Reports were identical, byte for byte.

| | `worlds mixed --seeds 1-4 --seconds 10` | `tournament` at 3 Mbps, for 1 s |
| --- | --- | --- |
| before | 6.2, 7.6, 8.1 | 7.2, 8.8, 8.8 |
| the next packet is prefetched, and a thread does not check a signature that it made | 5.5, 7.4, 7.5 | 7.0, 8.2, 8.3 |
| **and huge pages** | 4.5, 6.0, 6.7 | 5.8, 6.9, 7.1 |
| and `tcache_count=1000` | 5.0, 6.6, 7.0 | 5.4, 7.1, 7.2 |

That is 1.26 times as fast. The two changes of the second row were not timed apart. In another set of runs jemalloc with huge pages took 4.3, 5.2, 6.3 and 5.0, 5.6, 6.2,
where glibc with them took 4.4, 5.2, 6.2 and 4.8, 5.2, 6.9, so it was not worth a dependency.

An earlier trial had shown 1.7 times, on 1,000 nodes. Listing cues was then a fifth of the profile, and is now 1% in small worlds. Leaving out the cipher would save 3%, and
opening each frame once about as much, but corrupt packets and forged frames would no longer be tested. No function is now over 3.3%.

## Processors

Real runs of `e880e01` on a Zen 5 core gave the costs.

| measured | charged |
| --- | --- |
| a relay takes 681 µs a second for each child at 8 Mbps | 0.45 µs a packet, four of those to hear a message, and eight to begin a run |
| a further feed of 8 Mbps at 60 fps costs a source 1.9% of a core, and a further Mbps 0.057% | 235 µs a frame, and 4.2 ns a byte |
| the same feed costs an edge 1.9%, and a keyframe's write takes 46 µs with offload | 220 µs a frame, and 0.5 ns a byte written |

With `source.core_speed=1`, `real-N-feeds` sends 4.3, 3.3 and 2.5 copies at 32, 40 and 48 feeds, as the source moves relays below others. A real one began that at 40.
It misses nothing at 48, where the real one collapsed, though beside an emulator that was a second late.
Charging writes without offload, at 4 ns a byte, made `one-site-4-feeds` miss 3 frames where real processes missed none: the model has no second thread.

## The emulator

`bench-emulator scenarios/package.toml --seconds 3`, in real time on four shared cores, with runs of eight packets.

| mean lateness, ms | 5 Gbps | 7 Gbps | cores at 5 |
| --- | --- | --- | --- |
| before: one courier, with a heap of all packets in flight | 0.3 to 833 in ten runs; median 21 | 1,099 and 1,340 | 1.3 to 1.8 |
| packets kept by tick of 100 µs, and a courier for each 3 Gbps | 0.17, 0.58, 1.38 | 30 | 1.7 to 2.0 |
| **and their bytes in slabs** | 0.16, 0.16, 0.18 | 0.32 | 1.3 to 1.4 |

A courier for each 1.5 Gbps, waking at every tick, took 2.0 to 2.2 cores and starved the senders. Packets that come singly cost far more: 2 Gbps took 1.2 cores before the change.

Under `package` each of three couriers took 25 to 31% of a core while a collapsed source sent almost nothing, and waking was nearly half of the lab's profile.
So the tick now grows with the couriers that the load needs. Three runs each of 5 Gbps, in turn, on twelve shared cores:

| tick | cores | mean lateness, ms | overflowed |
| --- | --- | --- | --- |
| 100 µs | 1.33, 1.39, 1.35 | 0.18 | 0, 0, 0 |
| **100 µs for each courier** | 1.12, 1.20, 1.28 | 0.29 to 0.30 | 0, 0, 402 |

The overflow was not traced. It was at the sockets of the reading thread, which has no tick.

## The whole tournament

At `9ed41520`, 942 hosts cost the simulator about 250 core-seconds for each second, and 64 GB, which rose past 90 when the twins died.
With 74 edges and 8 relays it took 1,070 core-seconds and 12 GB in all, and missed none of 688,800 frames. No function had over 6% of that profile, so no cheap gain was left in the lab.

The full run took 9,620 core-seconds. Sites missed 269 of 7,285,500 frames, and 45 of 1,800 at the worst site and feed.
`tournament-takeover.toml` shows the same with 41 edges: 232 of 50,340, and 46 at the worst.

At full size no edge logged a gap when Asia's relays died, but some did at the takeover: up to 0.7 s of four feeds late in the order, at the centres, and up to four frames of two others in Africa.
The leader had given its spare uplink to further relays, so that 27 of 30 drew `hd-1` straight from it. They all moved to the standby within 0.65 s, each with that much to catch up.
The guess was that their copies starve the later feeds, since a server takes its guests in the feeds' order. [Four trials](trials/one-copy-first.patch) on the smaller world did not bear that out as the only cause.

| missed of 50,340 | seed 1 | seed 2 |
| --- | --- | --- |
| **unchanged** (seed 3: 31) | 232 | 12 |
| K: a source keeps a third of its uplink from further seats | 10 | 83 |
| A: each feed's first copy, or else the nearest relay that asks, is served before any guest | 0 | 167 |
| A, and B: before all other seats too | 0 | 364 |
| A, B and K | 192 | 128 |

Each helped one seed and hurt the other, so none was kept. In the failing feeds, relays go on changing parents for two seconds, and the standby sends some away for lack of room.
Not tried: letting only a feed's nearest relays ask the standby, while the rest wait for those.

## Records of a match

`field` knew one feed, and wrote 55 bytes for each frame: 18 MB for each feed and host in 90 minutes. Hashes do not compress. Now each machine makes the feed from the seed, compares on the spot, and writes two bytes.
In a trial of 68 s with four feeds, in twelve namespaces, an edge's record was 61 kB with its log, and 24 kB after gzip.

Each source plays its own copy of the encoder, and went by one reading of the reference. At 20 ppm two copies would part by 108 ms in a match, so encoders and faults now follow the reference throughout.
One machine has one oscillator, so that trial did not test it.

## 256 feeds

A host's limit was 64, because a hello named all its feeds in one packet. Hellos now come in pages. One simulated run of 256 feeds of 0.2 Mbps at 10 fps, through two relays
to one edge, missed none of 7,680 frames. It took 52 core-seconds for about 15 s, so a feed costs much even when it carries little. No real run has had more than 64.
