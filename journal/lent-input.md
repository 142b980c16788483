# Two sources lend each other packets

All figures are simulated.

## The problem

With one encoder and a lossy leg to each source, the standby took over whenever the leader's signed frames lacked bytes that it
had. That needs the standby's own input to be whole for a second, and sends everything after the loss again. In `lossy-inputs` the two
legs never lose the same packet, and every edge still missed 30 frames a minute.

## Options

| option | `lossy-inputs`, one edge a region | why not |
| --- | --- | --- |
| take over at each loss (`61cd287`) | 30 missed, 37 takeovers, wire 3.06 | |
| the standby always sends its input to the leader | not built | a whole feed more on both uplinks, all match long, to mend a rare loss |
| the leader asks for whole frames after its framer finds damage | not built | the damaged frame's first bytes have gone out under its number. With 3% loss on each leg, about 9% of frames are damaged on both |
| merge by RTP sequence number | not built | raw UDP and SRT have none, and two sources may be fed by different transports |
| **borrow packets before the framer, found by content** (`5f3190d`) | 0 missed, no takeover, wire 2.42 | |

The two wire figures are also a new way of fetching apart. On the same one, a draft of the last row gave 2.39.

The framer never learns of a loss that was filled, and still judges what was not, so there is one judge of whether a frame is whole.
Both sources run the same code: the standby's input is mended too, so it can always carry on from the leader's last frame.
A leader whose input dies lives on the standby's for half a second, and then hands over with nothing in a hurry. A whole second
was worse where the path between the sources had a queue (`takeover` world 20026).

The takeover for a loss stays, for sources that can reach each other only through relays. Routing loans through the tree would
have replaced it, with smaller messages and a longer wait.

`source_test` runs two legs with 3% loss each, never of the same datagram, over a path with 3% loss, raw and with RTP's counts, up to 150 ms
apart. The output is the encoder's, byte for byte.

## What we guessed wrong

- That a packet which occurs once in a log marks one place. A PAT comes again every 1.6 s, later than a log of 0.7 s can show. A stale
  loan matched one, and edges played frames from 1.6 s before. Tables and stuffed packets now mark nothing, the newest match in the *output* counts,
  and a loan's packets go when it ends.
- That a place could be found afresh at each step. A run of null packets after a hole has no landmark, so the same run was passed on for ever.
  Each leg now has a cursor that only moves forward, and RTP's count of lost datagrams carries it across such runs.
- That a datagram could be used in halves, since seven packets do not fit in one message. A loan that was cut off after six ended a frame
  without its last table, and it played as whole (`takeover` world 105). Only whole datagrams are taken now.
- That the continuity counter would do to start a loan. It misses one loss in 16, so a pause half again as long as the input's
  usual longest starts one too. A false alarm costs only a wait for the other source's next packet.
- That a borrowed packet could be passed on as soon as it came. With SRT at the leader and RTP, 120 ms ahead, at the lender, the audit
  saw a frame leave 103 ms early, and then 45 ms early for 2.3 s, since smoothing follows the earliest arrival. It looked like a fault
  of SRT's connection. A borrowed packet now waits until it would have come on the source's own input (d9feeed).

## A standby stopped the main job above 100 Mbps

These figures are from real processes on a shared and busy machine, one run each.

With a standby, 16 feeds of 8 Mbps missed up to 96% of their frames, and one feed of 150 Mbps 80%. The logs were 56% of the profile. Each packet was
hashed a byte at a time, twice, and put into four `std::unordered_map`s and taken out again, and each entry was one allocation of a `std::deque`.
Nearly none was ever looked for.

| option | why, or why not |
| --- | --- |
| Index by frame: a place is a picture, an offset and a digest | Not built. A search walks the list of pictures, and a scrambled or hostile stream can make every packet an anchor. A hole within a picture still needs packets found by content |
| Hash nothing until a break | Not built. One XXH3 of a packet is a small part of what is left, and the first break would stall a turn for 90,000 packets |
| **Hash once, keep packets in blocks, and index only when a search comes** | The searches and their rules stay as they were |

The index is two arrays, as in deflate: a bucket names the newest packet, and each packet the one before it. A chain ends where the log begins,
so nothing is removed. Whether two sources share a stream is asked five times a second, and would have kept the index alive, so the few trails that
prove it are noted as they pass.

| | missed | leader, % of a core | standby | one source alone |
| --- | --- | --- | --- | --- |
| `cliffs/standby-16-feeds` | 0 | 64 | 84 | 54 |
| `cliffs/standby-one-fast-feed` at 200 Mbps | 0 | 30 | 25 | 22 |

At 200 Mbps the leader also sends the standby its copy, 3.3 feeds for 2.2. What the standby adds at 16 feeds is no longer in the logs, which are about 3%
of its profile. It is the comparison with the leader's frames, which was repeated in every turn.

**The 1.4 GB** is no leak. With 48 feeds of 8 Mbps and a standby, which is far more than one thread can do, the two sources rose to 0.9 and 1.3 GB in 30 s,
and to 1.1 and 1.5 GB by 80 s. A heap profile of a shorter run (jemalloc's) shows what was alive:

| MB | one source | the other | its bound for each feed |
| --- | --- | --- | --- |
| the intake | 205 | 418 | 1.7 s of input, but 6.7 s while a follower finds none of the leader's frames in its own, as here |
| symbols and parity | 212 | 125 | the latency, for each epoch that is still live |
| the two logs | 98 | 114 | 0.7 s each, and about 1.2 s at a break |
| the readers' buffers, mostly untouched | 105 | about as much | fixed |
| the input's queue | 15 | about 75 | 32 MiB |

So each part has a bound, and under overload several reach it at once, as the lead passes back and forth. One had none: behind a break, the logs held all that
a turn read. They now give up the break once the input has run past its wait.

**Wrong guess.** We first counted page faults, and blamed the logs for 44%. Their short-lived blocks only touch new pages first, and other things then keep those.

## Another muxer's packets

Two muxers of one encoder can have the same packets of each picture, so each was the other's lender. In any pause of its own input a source then passed on the
other's sound or tables, and they played twice. A loan now needs a proven hole. A transport's count or a counter proves one at once, and a silence does when it
has lasted the whole wait. After a mere pause, the loan must hold packets of a picture before the one that our input goes on with, which keeps the mend for
losses of 16 packets. What is given up is sound that raw UDP loses in a pause with no video.

The new worlds then found one more (`splits --two-muxers`, seeds 4 and 12, simulated). A sender reconnected through another muxer while a loan stood in for it. None of its
packets were among those of the loan, which was taken for proof that they came later, so up to 13 pictures played twice. That proof holds only for one muxer. After a new sender
the output now goes on from the first picture that the loan has not had, by its bytes, its stamp or its time of arrival.

## What a standby costs with the ledger

Real, on a busy machine. Each pair of runs was made back to back, without and then with a standby. The figure is the busier source's share of a core.

| | alone, % | with a standby, % | added | missed |
| --- | --- | --- | --- | --- |
| 16 feeds of 8 Mbps | 53.4; 44.9; 46.8 | 66.2; 59.2; 56.9 | 24%; 32%; 22% | 0; 16; 0 of 14,400 |
| one of 200 Mbps | 19.7; 17.7 | 25.2; 27.0 | 28%; 53% | 0; 0 of 720 |

The 16 were one frame of each feed at one moment, in a run in which the machine stalled. At 200 Mbps the leader is the busier, and sends half as much again, since the standby
is a third child beside two relays. The aim of 30% is not met there.
