# The host owns its incoming lines

This replaces the per-feed measuring of [line-capacity.md](line-capacity.md) and [measured-lines.md](measured-lines.md). Figures are simulated unless marked.

## The problem

Each feed measured its host's line from its own packets, and the host shared a measured rate only if that left every feed enough. So exactly when the line
was short, each feed took all of it. In `cliffs/feeds-line-sags` lines were offered 5.6 to 7 times their rate, and the first feed was 4 to 13% decodable. A token
bucket or a policer leaves no gaps between packets, and the rule for those (three steps of over 37% loss) was undone by its own test for random loss. Even with a
stated rate, feeds of equal rank were all half broken: four on a line for two each played 50 to 58%.

## The design

`pull/line_meter` has one rate for each line, from all feeds' packets. `host/downlinks` lets feeds in by the operator's order while they fit, and shares the rate
among those in proportion. The others order nothing.

| question | chosen | others |
| --- | --- | --- |
| How is a policer told from a burst of random loss? | Its losses lie on one straight line over the chart of bytes against time (`pull/brim.h`). That needs no experiment, and in the traces that we read it gave rates within 4% in about 0.3 s | Slowing down to see whether loss lessens starves a feed in every burst. Three steps that deliver alike would, on paper, pass one burst in ten |
| What does a feed get that does not fit? | Nothing | The remainder: a broken feed is worth nothing, and takes the room that the others need to catch up |
| And one that only just fits? | It plays until any feed has to catch up, and then rests for 4 s, doubling | Never letting it in would drop one of four feeds on a line of 1.25 times their sum, where all used to play |
| How is the room found again? | By the gaps where they show it. Elsewhere by ordering a waiting feed for about 0.1 s, and throwing that away | Letting the feed back in plays scraps and fills the log. The running feeds' keyframes are smaller than a bucket |
| Is it my line or the server's? | Another server's packets or answers decide. Meanwhile later feeds may ask others for only what they need | Believing at once costs later feeds frames whenever one relay sags |

## What each step gained

We used 60 small worlds of one edge, near and far: a sag, a sag that ends, one feed on 0.9 of its rate and one on 2.3 times, each behind a queue, a deep queue,
two policers and two buckets; and a death, a download, a throttled relay and jitter. Three seeds each, so only large effects show.

| step | before | after |
| --- | --- | --- |
| One meter, the brim, and giving way: four feeds on a line for two | offered 3.0 to 8.8 times; the first two played 29 to 66% | 0.7 to 1.2, with the first second; 97 to 100% |
| Other servers' answers settle whose queue it is, and the feeds' own queue is drained (together): a far edge behind 600 ms | 182 missed in six runs | 0 |
| Only the carrier takes a starved feed's trial, and 5% of overdraft is free (together): frames played behind a bucket | 73% | 85% |
| Outages that follow each other count as loss: a line of 0.22 Mbps, in its worst 5 s | offered 42 times | 1.2 |
| Slow probes on such a line | 3 of 16 seeds flooded | 0 of 24 |
| A carrier sends another's stripe only once that has failed: `bonded` at 500 ms, its five thin sites for 16 s, one seed | 44% missed | 0.6% |
| Stripes in proportion to the lines, not filled in turn: the same, four seeds | 1.9% | 0.9% |
| The newest gaps count, and a rise is followed at once: `cellular` likewise | 3.7% | 1.2% |
| A queue that grows steadily is not counted as jitter: the same | 1.2% | 0.9%, which is within chance |
| A brim of runs, over up to 2 s: a policer in 15 ms of jitter | offered 1.19; 24 missed | 1.11; 1 |
| No far main supplier on a line of under 2.7 feeds: `bonded`, then `cellular`, eight seeds | 1.17%; 1.91% | 0.19%; 1.29% |
| Or instead, no move for a small gain on a narrow line at a low latency (tried at 500 ms alone). Both were kept | 1.17%; 1.91% | 0.41%; 0.24% |

While carriers still sent each other's stripes, proportional stripes alone made `bonded` worse: 34% to 44%.

## Not kept

| idea | result |
| --- | --- |
| Learning a bucket's size from what a trial got through | A trial that begins with the bucket empty learns too little. The next then passes for a wider line, which was offered 5.8 times its rate. The size now only grows |
| Steps of 60 ms, not 100 | `cellular` 3.7% to 6.2% |
| Filling a gauged line to 90 or 92% | `cellular` 3.7% to 1.5% while the gauge was stale, and 0.9% to 1.3% once that was mended |
| Draining a queue twice as fast | 1.3% to 1.5% |
| No backup while two carriers are sending | `bonded` 0.75% to 1.3% |
| Not counting the other stripe's holes as a backlog | 0.6% to 0.75% |

Each of the last five was one line, chosen by the environment, and was not committed.

## Wrong guesses

- **That `bonded` failed because each line was pushed past its rate.** Without the push it still missed 17.6%. Each carrier was sending copies of what waited in the
  other's queue, which kept both queues full.
- **That six losses on a line are proof.** A feed of 2 Mbps has three packets to a frame, so nearly every packet is near the brim, and edges with no fault moved. A brim
  is now believed at once only with 18 lost packets on it, and two more for each that is not.
- **That a limit of twelve times the load can be forgotten.** An edge that is cut off has no load. It forgot its line, and flooded it on its return.
- **That the widest of the servers' readings is the line's.** On a radio it is the oldest. One edge went by 27 Mbps for 1.5 s while its line carried 15 to 23.
- **That a beacon's rate can be taken at its word.** A feed that starts states too much for a moment, and gave way on a line with room.
- **That a server which manages its own uplink never looks like a thin line.** In the moments before it has cut back, a relay took its overflow for a limit of
  the path, and starved the last feed in `feeds-source-sags`.

## Where it stands

On seeds that no trial had used. The code had other changes too, among them the uplinks'.

| | before | now |
| --- | --- | --- |
| `feeds-line-sags`, seeds 301 to 304: owed frames missed; offered in the worst 5 s | most; 5.6 to 7 | 0; 0.94 |
| the same on real processes, one run | 3.3 to 4.5 | 0; 0.80 |
| `bucket-line-is-flooded`, real: sent over carried, and with `wide` | 2 to 16 | 1.07; 1.31 |
| `bonded` at 500 ms, seeds 401 to 404 | 23% | 0.01% |
| `cellular` likewise. With lines of no limit it misses 0.01% | 6% | 0.18% |
| wire of `tournament`, `tight`, `two-lines` and `shared-lines`, shortened, the first three with 10 to 15 edges, two seeds. None missed a frame | 1.432, 2.188, 1.703, 1.418 | 1.434, 2.176, 1.705, 1.424 |
| `worlds mixed`, 70001 to 70100: kept every promise; frames missed | 96; 22 | **95; 173** |

Of those 173, 88 are in seed 70087, which also fails without this change, and 56 in 70075, where an edge's clock unlocks.

## Trials that fall short

A trial lasts some 70 ms and counts on the running feeds' mean rate, so in a lull it brings too little to look promising. In `worlds feeds` 5 with plain lines, three in a row did so after a throttle had ended.
A line that has overflowed within 4 s has shown what its bucket lends, so 40 kbit more than that, with no queue, now counts as promising. Before, it took twice as much.
Over 12 packet seeds of that world (simulated), the slowest recovery fell from 4,645 to 1,645 ms and the median from 1,382 to 1,112 ms. Seven were sooner, two later by up to 100 ms, and none took over 2 s, where two had.

## What is left

- Lines of two to four feeds in heavy jitter are no better: `worlds ailing` 6000156 misses 693 frames, from 727. Nor is `found/restart-behind-download`: 253 in eight seeds, from 215.
  There the edge has its first supplier after 1.2 s, and TCP has not yielded by the time that frames are owed.
- A bucket that is smaller than one send fills up between sends, so its losses lie on no brim. Such a line, or a policer in heavy jitter, can still be offered 1.1 to 1.5 times its rate.
- Behind a bucket, and 200 ms from its relay, a feed can be back a few tenths of a second later than 2 s.
- Traffic that does not yield, unlike TCP, makes no feed give way. This is by reading.
