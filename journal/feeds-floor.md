# A feed's own work, against its floor

## The problem

With 16 feeds of 8 Mbps, 0.4.0's source, relay and edge took 1.09, 0.34 and 0.65 of what unencrypted libsrt takes. The targets were 0.5, 0.15 and 0.35.
A source took 18 ns a byte against a floor of 2.4, with a flat profile. An edge lost frames if its own thread stalled for over 200 ms.

`C` is `bench-cost --input bursty --loss 0.03 --mbps 8 --edges 2 --feeds 16`. Single changes ran once each, at the same time as their control, on four cores of a Xeon
that other work kept full. There a signature took 33 µs to make and 89 µs to check. Two runs of one program differed by up to 2%.

## Where it stands

These are three runs on 32 quiet cores of an AMD EPYC, at `f71362e7`, each beside libsrt on eight cores of its own. That commit also has the feeds' threads, and the lease.

| CPU over libsrt's | source | relay | edge |
| --- | --- | --- | --- |
| `C`: the target | 0.5 | 0.15 | 0.35 |
| `C` | **0.78 to 0.81** | 0.11 to 0.12 | **0.48 to 0.52** |
| `C` with `threads = 1` | 0.66 to 0.73 | 0.11 to 0.12 | 0.41 to 0.46 |
| `C` with the C library's allocator | 0.81 to 0.85 | 0.11 to 0.12 | 0.50 to 0.55 |
| one feed and 60 edges: the target | 1.0 | 0.12 | 0.5 |
| one feed and 60 edges | **3.5 to 3.6** | **0.16 to 0.17** | **0.69 to 0.72** |

**Only the relay with 16 feeds meets its target.** And these ratios flatter us beside the earlier 1.09, 0.34 and 0.65, which came from another run, with another figure for libsrt.
Timed in turn with 0.4.0, three times:

| over 0.4.0's | source | relay | edge |
| --- | --- | --- | --- |
| CPU with `C` | 0.94 to 1.06 | 0.49 to 0.53 | 0.95 to 1.07 |
| CPU with one feed and 60 edges | 1.07 to 1.11 | 0.91 to 0.97 | 0.91 to 0.96 |
| memory with `C` | 1.26 | 1.18 | 1.44 to 1.47 |

So threads, which cost a source and an edge 11 to 19%, have taken most of what was gained below. We guess that a feed's state follows its job from core to core. Keeping a feed on one thread was not tried.
With 48 feeds of 15 Mbps and a standby, the larger source has 1,080 to 1,110 MB, and 945 with the C library's allocator. The target of 700 is missed either way.

In one of the three rounds the machine's processors waited 62 s for their host. In it those 48 feeds missed 600 frames, and 12 paced feeds with `--uneven` broke `early`, which was not traced.
Both were whole in the other two.

## What each change gained

| CPU over the control's, with `C` | source | relay | edge | verdict |
| --- | --- | --- | --- | --- |
| mimalloc | 0.96 | 1.00 | 0.96 | Taken. **It costs 10 to 15% more memory**, and 4 MB at an edge of one feed |
| the same, once feeds ran on threads, with a standby; three runs | 0.92 to 0.95 | 0.98 to 1.00 | 0.95 to 0.97 | There the sources had 16% more memory, and the edge 20% |
| huge pages besides | 0.96 | 0.98 | 0.96 | Not taken. An edge of one feed grows from 36 to 43 MB, and the kernel may compact memory within a real-time thread's fault |
| a server checks no frame that the link has proved | 1.01 | **0.47** | 1.00 | Taken |
| cues 700 ms ahead, listed only on a change | 1.01 | 1.02 | 0.96 | Taken |
| less work for each packet, and no check of such a beacon | 0.91 | 0.80 | 0.98 | Taken. The next table divides it |
| a source's job runs only when its feed has work | 0.95 | 0.98 | 0.99 | Taken. With 16 feeds of 0.3 Mbps at 10 fps, four relays and eight edges: 0.87 |
| signatures checked by tables of the key's multiples | 1.00 | 0.98 | **0.70** | Not taken; see below |

| share of the profile, % | before | after |
| --- | --- | --- |
| source: `memchr` finds start codes, in `Openings` | 2.6 | 1.1 |
| source: a copy of the last packet, not its hash, shows a duplicate; in `StreamHealth` and `Cutter`, with inline accessors | 4.1; 5.3 | 3.2; 3.9 |
| source: XXH3 on 4 kB at a time, with the widest vectors; in `LegPictures` and `identify` | 4.0; 2.8 | 3.0; 2.0 |
| source: shorthand written in place; symbols' buffers fetched ahead | 2.5; 2.2 | 1.9; 1.3 |
| relay: beacons' signatures, which were left out | 13.1 | |

Not timed by themselves: hashing an edge's keyframes in their jobs, fetching a `PacketLog`'s entries ahead, the table for sections' CRCs, the short way to a steady period, and the walk over peers that now waits for a doubt.
After each of the two large batches, ten simulated worlds (`takeover`, `splits` and `mixed`) wrote the same reports as before it, byte for byte.

## Signatures at a server

A frame goes by the link only if no other supplier's bytes can have reached it. The trial asked who had supplied each symbol, which is too little:
parity carries one wrong symbol's error on from group to group. So the mark moves on with every group that overlaps it. A relay does not even put such a frame together.

An edge cannot tell a source that signs wrongly from a relay that alters frames, and never could, since relays forward before they check. We thought of pardoning a relay when a second one
sends the same bytes, but then two dishonest relays could hold an edge for ever. So the edge still tries another supplier, and its trouble now names both causes.
A server checks one frame in 64, and all after one has failed, so that somebody names the source.

## Cues

The trial skipped `Playout::advance` unless a frame was near, so a lost lock or right would have waited for the next frame. Instead each turn works out the first cue afresh.
The list is replaced if that differs, if the waiting frames have changed, or after 50 ms. A channel is still shown only 200 ms, since what it has seen binds it.

With a real edge's own thread stopped for 500 ms, four times, it missed 73 frames before and none after. The price is that a thread which has stalled cannot withdraw a cue:
a slate that is ordered in the stall may come 700 ms late at that site.

The trial's one failing test was the world `splits` 5100108, where two edges shared 12 RTP numbers after a takeover. We ran it again on 0.4.0. The trial delays log lines from the first second on,
so the world takes another random course, with another epoch. At the takeover both courses play the same frames at the same times: one edge resumes at frame 371, and the other at 372.
So the fault is in the numbers that those frames leave with, not in the cues. It later showed without any trial ([the lease](lease.md)). The new rule moves no wake-up and no log line.

A wrong step: asking for every cue's right in every list. That searches the site's rights by name, 840 times a second for each feed. Now a frame is judged once as it joins, and then at the ends.

## Why there is no index of packets

We expected to parse once into an index that all parts read. But what they ask of nearly every packet is in its four bytes of header, which are as compact as an index would be.
What cost time was calls, hashes of short pieces and cold memory. All the loops over packets now add up to about 11% of a source, their logic included, so an index could gain perhaps 5%.
A picture is still hashed three times, since the wire names it by SHA-256 and by two XXH3 hashes, and a fourth time by its leg. The XXH3 hashes take 4% in all.

A standby does not sign, pack or digest its own frames. It digests the leader's (6%), restores them (2%) and names them again (2%). Only the last repeats its own work, and it was left.
It holds their bytes for a latency, which is about an eighth of its memory. A takeover reads them in five places, so that was left too.

## What is left

| share of the profile with `C`, % | source | edge |
| --- | --- | --- |
| Ed25519 | 15 | about 45 |
| SHA-256 | 6 | 6 |
| the kernel | 13 | 11 |

**The floor of 2.4 ns a byte does not hold for such feeds.** Frames of 16 kB at 60 a second are handled by code and data that have left the cache, a few microseconds in each of some fifty places.
On this machine a source's signatures, digests and kernel time alone are a third of libsrt's whole cost. An edge's signatures alone are over a quarter of libsrt's.

Two things would take most of those from an edge. [Chained seals](chained-seals.md) cost 17 bytes a frame, and no cycle is to be saved at the cost of a byte.
[Tables of the key's multiples](trials/verify-by-tables.cpp.txt), on libdecaf's points, check a signature in 32 µs where libsodium takes 89, and change no wire.
But that is our own Ed25519 from a library's parts, guarding the one check that an edge rests on. It wants a review and a test against libsodium on malformed signatures, which it had not had. [It was built later](signatures-by-tables.md).

## Work for each peer and feed

[Where the time goes](where-the-time-goes.md) found a source full with thin feeds. With 16 such feeds, six relays and 16 edges, signing was 5% of it. Nearly half was work for every feed in every turn,
since any peer's packet began a turn: reading each input's socket, the clock, and `Source::advance`. Now a feed's job waits for its own tick, a message or its input, as at a relay.
`Uplinks::send` still visits every seat in every turn (10%), and routed messages and the clocks' solver take 6%. At a start, reading back the as-run record for each feed took another 12%, on a thread of its own.
None of this was run with hundreds of sites.

## Overload misleads the lab

With two sets on four cores, the lab reported `out_of_order`, `two_leaders` and `name_reused`. The first two also came with the program from before these changes.
Log lines were reaching it up to 3.3 s late, where it allows 0.3. In eight such runs every edge's own logged numbers only rose.
