# What a relay costs when it gathers by slack

**Problem.** [cost.md](cost.md) left a relay with 60 edges at 0.29 of libsrt's CPU, held there by a limit of
5 ms in the relay. That limit is gone, and a child now says how long it can wait. The targets were a sixth of
libsrt, 1,000 edges on one core at 3% loss, and four feeds at an edge for half of four `srt-live-transmit`s.
Only the last is met.

Figures are from `bench-cost --input bursty --seconds 6` on an idle 32-vCPU EPYC virtual machine, over
loopback, in percent of a core: the range of three runs. Profiles are from a busy shared machine.

## Result
f25bca8 and da76824, alternately.

| | source | relay | edge | MB at source, relay, edge |
| --- | --- | --- | --- | --- |
| 8 Mbps, 60 edges, before | 5.1 to 5.7 | 18.1 to 20.1 | 3.1 to 3.5 | 23, 21, 20 |
| after | 6.3 to 6.9 | 11.6 to 12.2 | 3.1 to 3.2 | 25, 23, 22 |
| libsrt, beside those | 2.3 to 2.5 | 63.5 to 66.0 | 5.1 to 5.3 | 10, 86, 10 |
| 1 Mbps, 60 edges, before | 4.4 to 4.8 | 10.2 to 11.3 | 2.5 to 2.9 | 17, 17, 16 |
| after | 5.6 to 5.9 | 6.3 to 6.9 | 2.8 to 2.9 | 19, 18, 18 |
| 120 Mbps, 4 edges, before | 7.4 to 7.7 | 13.5 to 14.3 | 5.0 to 5.4 | 108, 62, 79 |
| after | 9.9 to 10.1 | 16.3 to 16.8 | 5.9 to 6.1 | 110, 62, 79 |
| four feeds of 8 Mbps, 4 edges, after | 10.0 to 10.5 | 7.9 to 8.0 | 6.6 to 6.9 | 42, 29, 34 |

The relay takes 0.18 of libsrt's CPU. An edge with four feeds takes 0.33 of four times libsrt's with one.
The source costs a fifth more, and at 120 Mbps every role costs a sixth to a third more. Both are
explained [below](#where-the-extra-cost-was).

## Sixty edges
Gathering alone gave 12.5 to 14.5 (0d520dd), and a flat profile: half in the kernel, a twelfth in AES. 57ff976
made four changes, which were timed only together. They gave 12.6 to 15.0 in a noisier batch, so the gain is
within the noise between batches.

- Turns of sending had drifted against the 10 ms tick, and the relay woke 266 times a second. Turns for
  children with slack now share its grid. We first put all children on a grid. One simulated world then lost
  five frames, perhaps by chance, and those without slack got their exact timers back (da76824).
- A frame's short last symbol ends a run of segments, so these made as many sends as the feed itself. In
  falling size they leave in pairs. Padding them would save those sends too, but by our estimate costs 2% more
  bandwidth for 1% of a core. It was not built.
- An edge's right was checked for every packet.
- `std::ranges::copy` had become a loop of 16 bytes a step.

In 80 simulated `mixed` worlds, 46 frames were missed with these changes and those below, and 96 without.

## A thousand edges
Stand-ins run the real core in the benchmark's own process, with 3% loss each way and no delay. Eight real
edges behind the emulator check the frames.

| edges | | relay | missed of 360, at the worst real edge |
| --- | --- | --- | --- |
| 1,000 | 0d520dd | 56 to 95 | 360 |
| 1,000 | spaced messages, sending threads | 135 at first, then 95 | 343 to 352 |
| 1,000 | spaced messages, one thread | 95 | 334 to 350 |
| 800 | da76824 | 95 | 175 to 177 |
| 600 | da76824 | 89 to 94 | 0, 47 and 87 |

We expected walks over all children to be the trouble. They are about 3% of the profile. A child costs about
0.13% of a core: 45% in the kernel, 12% in AES, and most of the rest in cache misses on its own state.

What breaks a relay is that falling behind makes more work:

- Every child that is short of the feed asked every 8 to 18 ms, and hearing them took most of the core. A
  server now spaces each child's messages by 45 us for every child that it has (57ff976), and reads for up to
  100 ms between turns (1fd325b). With 450 children it came through a stop of 300 ms (one run, on the busy
  machine).
- Symbols that are not acknowledged in time get parity, which is computed for each child. In overload,
  repairs were a sixth of the packets, and computing parity a fifth of the profile. So a relay that
  was past its core failed all of its children together. [full-core.md](full-core.md) mends that.

The sending threads bought nothing here, since the loop's own work is the limit, and were removed (45db462).
They were not tried again with a fast feed and 60 edges.

## Sixty-four feeds on 1,000 nodes

The simulation had been stopped after 50 minutes, and we suspected something quadratic. It is only large: 13,260 pairs of an edge and a feed,
whose 11.5 GB are touched every 10 ms, so nearly all time goes into cache misses. It takes about 65 minutes of CPU, and 173 s with `-j 32`
and `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`.

Counting messages by type, with 50 edges, showed two costs that follow the number of feeds:

- In every turn a host asked each feed for its next wake-up and its patience. It now keeps the answers in one array (`a8f9d58`). A source
  still advances all of its feeds in every turn.
- Every relay had all 64 feeds open, and drew 15 to 50 where its region needs about 14. An edge measures seven relays and its region has five, so
  it opens its feeds at two others. Such a feed is not drawn unless the relay becomes a backup, but it keeps a clock and probes. This is bounded by a
  constant for each node that does carry the feed, and was left.

## Where the extra cost was

- **The relay at 120 Mbps** woke 1,300 times a second. A child asked it to gather only as much as one send takes, 4 ms at that rate, which the
  relay took for a child with no slack. A child with slack now allows at least 30 ms, and the relay wakes 180 times (`a8f9d58`).
- **The source** woke no more often than before, but does more with its input: health checks, the queue of legs, and a second pass for
  each frame's tables. None of these is over 3% of its profile. The gain came from elsewhere: it woke twice for each lone arrival, the second time
  only to listen again, and now stops listening only while arrivals come thick (`a8f9d58`).
- Reserving room for each frame at the source cost 17 MB at 120 Mbps for about a fiftieth of its CPU, and was taken out (`1e2f764`).

`f25bca8` and `798457b`, alternately, three times. The machine was noisier than for the table above, and two of the three runs of `f25bca8`
at 8 Mbps broke a promise.

| | source | relay | edge |
| --- | --- | --- | --- |
| 8 Mbps, 60 edges, before | 6.0 to 6.8 | 20.9 to 23.4 | 4.0 to 5.3 |
| after | 6.0 to 6.9 | 11.1 to 13.3 | 2.9 to 3.6 |
| libsrt | 2.3 to 2.9 | 62.0 to 72.7 | 5.1 to 6.3 |
| 120 Mbps, 4 edges, before | 8.8 to 9.1 | 15.1 to 15.6 | 6.0 to 6.2 |
| after | 9.2 to 10.4 | 11.1 to 12.5 | 5.7 to 6.3 |

The relay took 0.156, 0.165 and 0.215 of libsrt's CPU. With 500 children its profile is flat: 37% in the kernel, 16% in AES, and no function of ours
over 3%. A thousand on one core would need half of that cost gone.
