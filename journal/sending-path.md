# A relay's cycles, against the floor

**Problem.** At `f0c82e3` a relay spent 1,420 ns on a packet. A bare sender with the same key for each link, the same kernel and half of
the feedback spends 310. AES was 12% of ours. The aim was 1.7 times the floor's cost where the card segments, and 1.25 times where it
does not. **Both were missed: it is about 2.4 and 1.4.**

Feeds are 8 Mbps with 3% loss. Machines are shared Zen 5 virtual machines, and no real card was tested. Costs are microseconds of a core
for each child and second, so 1,000 means 1,000 children on a core.

## What was known beforehand

Prototypes of a bare sender, in children a core:

| design | the device segments | the kernel segments |
| --- | --- | --- |
| a key for each link; 62 sends and 30 messages heard a second | 1,920 | 830 |
| the same with 32 sends | 2,220 | 850 |
| **the same with runs of 53, 16 heard and 2 answers: the floor** | **3,490** | **1,040** |
| a key for the feed, and a MAC over each head and digest (32 sends) | 3,160 | 1,000 |
| link keys with `MSG_ZEROCOPY`; with io_uring (32 sends) | 2,100; 2,340 | 800; 910 |
| AF_XDP, which a veth has only in copy mode | 620 | 610 |
| identical datagrams for all, by io_uring, with the floor's feedback | 6,950 | 1,170 |
| the floor on four threads | 10,900 | 3,600 |

A key for the feed lets a revoked edge read on until a rekey, and pays only near 100 Gbps. Without offload no design passes 1,200.

Trials in the product at `f0c82e3`:

| trial | gain | fate |
| --- | --- | --- |
| the relay on a core of its own | 53 to 43% of a core at 400 children | the benchmark does it, and the manual advises it |
| padding short symbols to full size | 9%, for 1.3% more bytes | a point of wire costs more than the machine; packing replaced it |
| half the orders | 3%, and 6 frames missed in 20 seeds of `dropouts` | left |
| fewer wake-ups | edge 3.4 to 2.4%, source 8.2 to 5.3%; in one seed skew rose from 1.6 to 3.9 ms | left; see below |
| longer gathers; huge pages; link-time optimisation | 2%; 2%; 1% | left |
| sealing without the stall behind the copy | nothing | left |

## The benchmark (`98eae78`)

`bench-cost` called about 100 of 400 stand-ins whole. It stopped their threads one by one, and counted back from the last frame that any
had. Now all are judged on the frames due in measured time. A miss is "in doubt" if the benchmark was itself 50 ms late beforehand, and
earns the relay nothing either way. Killing the relay gave 100 failed of 100, and pausing the benchmark 100 in doubt.

- Stand-ins live through 24 ms at a time in virtual time, and cost about 0.7% of a core each. 2,500 ran on 32 cores with none held up.
- **The first bed flattered us.** It was a veth with receive steering, and the interrupts to other cores took a third of the floor's
  time: 700 to 880 µs where the prototype took 290. Any relay looks near such a floor. With a polled tun device it reads 289 to 316.
- The ratio errs against the relay. The floor runs flat out with warm caches, and nobody reads its packets. The relay's fixed costs, about
  5% of a core, are also charged to its children, which is a tenth of the figure at 450.

## Each change alone

450 stand-ins for 5 s on each of twelve machines of 8 cores, in rotating order. Medians, with the range. The last rows also hold other
work that landed meanwhile.

| after | µs | times the floor |
| --- | --- | --- |
| `98eae78` | 1,218 (907 to 1,672) | 3.5 |
| no walk over all children for a probe, a tick or a departure (`9f1ee44`) | 1,139 | 3.0 |
| a run crosses the layers in one call (`a8c7ade`) | 1,106 | 3.2 |
| short symbols are packed (`d71a561`) | 1,031 | 2.8 |
| only unconfirmed symbols are remembered (`99ba70a`) | 1,026 | 2.8 |
| flat records, and old holes forgotten (`d7fcb80`, `8b79730`) | 896 | 2.6 |
| with measured lines, and guests passed over (`5b39c09`) | 830 (605 to 1,201) | 2.4 (1.8 to 2.8) |

Single steps are within the noise, and their sum is not. On a 32-core machine with a slower floor, of 570 to 730 µs, 500 stand-ins
gained less: 1,445 to 1,261, or 2.2 to 2.0 times the floor (three runs). There, with the kernel segmenting, 300 and 500 stand-ins cost
1,550 to 2,040, which is 1.3 to 1.6 times the floor. On the small machines `98eae78` cost 1.9 times.

Sixty real edges take 9.1 to 10.2% of a core, beside libsrt's 69 to 72: 0.13 to 0.14, where the aim was an eighth.

- **Packing.** Half of all sends held a frame's short last symbol. They are now laid end to end and cut into full packets, which took
  sends from 65 to 41 a second. A symbol that straddles two packets is lost with either, so only children with slack get it.
  Wire did not move: 1.212 to 1.214 on `tournament`, and 1.381 to 1.379 on `shared-lines` (six seeds of 20 s).
- **Old holes were a bug, which we took for cache misses.** The hottest instruction was a load from the list of a child's holes, and we
  flattened the record to cure it. Only a count of live memory showed that the list had 770 entries. Holes that left the window were never
  dropped, so the list grew with each outage. It had also kept `99ba70a` from gaining anything.
- **Encrypting straight from the cache** gave 118 to 123 ns a packet against 124 to 138, in a loop of its own. That is 1% of the
  whole, for writing heads into the shared cache, so it was not built. Copying a whole run and then sealing it was slower.
- **Huge pages** showed no gain at 1,500 stand-ins, where the relay was past its limit.
- **Memory** in use is about 12 kB a child, from 56. When all join at once it peaks at about 55 kB each, and the process keeps that.

Six seeds of 30 s each, before and at `8b79730` or `d71a561`: `tight` and `shared-lines` missed nothing, with wire 2.082 to 2.086 and 1.400
to 1.407. `dropouts` missed 6 frames before and 3 after. The worst skew was no higher in any.

## What is left

No symbol of ours is over 4% now. The kernel is about two fifths, and twice the floor's: we make about 38 sends and hear 31 messages a
second, against 20 and 16, and each finds the caches cold.

- Five sends are offers. They could ride in the packed bytes, but would then arrive behind 60 kB, and edges judge a path's delay by them.
  Folding probes into orders has the same catch. Together they might give 5%, and were not built.
- Three are turns that overflow 64 kB.
- An edge's fewer wake-ups delay its orders by up to a frame. Misses in `dropouts` are so rare that clearing it takes hundreds of seeds,
  which were not run. An edge still takes 3.2 to 3.9% of a core.
- **The source** takes 9 to 14% of a core with 400 to 500 edges, against an aim of 5. It grows in proportion: 17 to 21% with 1,500 and 29 to
  37% with 2,500 (`8b79730`). With 2,400 edges in trouble it took a whole core, about half of it in the collector's thread.

## Past one core, and at the limit

Threads were not built. Several relays on one host need no code, and are each other's backups. Simulated, with
`found/full-core` and `relay_core_mbps=350`, four relays serve 72 edges with no frame missed, and one serves 28 of 30, in both
cases with the source taking some. **Three times the children on four cores is not shown.** On real processes, one relay kept 439 to 500 of 500 stand-ins with the kernel segmenting. With four relays and 1,400,
the relays were full and the benchmark itself fell behind, so nearly all were in doubt.

When one of two relays with 300 stand-ins each was killed, none missed a frame (three runs). No core here held 2,000.

| offered | whole |
| --- | --- |
| one real relay that holds about 700; 1,500 stand-ins (`8b79730`) | 530 to 750 |
| the same, 2,500 | 306 to 422; in one run of three the real edges missed frames too |
| four simulated relays that hold 72; 90 edges | 65 |
| the same, 120 | 38; 54 at `f0c82e3` (one seed) |

So it was the relay that gave out at 2,000, not the benchmark. Each child that is left out still probes, orders and reports, and a relay
that hears three for each that it serves keeps about half of its usual number. With several full relays, each edge does so at all of them.
Since `5b39c09` a turn no longer looks at such children, but hearing them is what costs.

**Room** (`8f79448`). A relay with 64 feeds and no child, on a shared core, claimed room for a dozen. What it costs with no child is now
set aside, and time in which others had the core counts only once the relay has none to spare. Unit tests cover both; the case was not
run again on real processes.

**Five thousand nodes** (`found/five-thousand`, 1 Mbps) was stopped after 52 minutes and 7 GB, so nothing was known of it.

The work goes on in [turning-away.md](turning-away.md) and [five-thousand.md](five-thousand.md).
