# The failures of two sources, sorted by cause

Figures are simulated unless they say otherwise.

## The problem

After [the ledger](source-on-the-ledger.md), 90 of the worlds `splits --any-options` 9200001 to 9200200 still gave some wrong answer, and none was traced. A world has some thirty
faults, so we removed faults and options one at a time for as long as the same kind of breach stayed. Most came down to one or two faults, and could then be sorted by eye.
About half were of one source's input. These are the rest.

| cause | what edges did | rule |
| --- | --- | --- |
| Two slates have equal pictures | Crowded a second of the match into an instant, or played it 8 s late for good. An edge took a slate's return for a repeat, and stayed dark for 17 s (real processes) | A slate's frames are signed as such, and place nothing at a source or an edge |
| A leader's slate counted as input | Showed the slate while the standby had the match | The standby takes the lead, and goes back |
| A copy was paired a whole round of a loop ahead | Were dark for 3 s, and then played early | The nearest round wins, also at the tip |
| A still picture without a stamp equals its neighbours | The lead passed back and forth, 0.5 s off | A picture that recurs places a copy only with an equal stamp |
| Two muxers were told apart by one frame's first packet | Sent other bytes under the same RTP numbers and HLS names in a split | More frames have differed than losses explain |
| Every lost frame is the same null packet, and so has one fingerprint | A source took the count of another loss, and then left no margin at that one | What stands for a lost frame matches nothing |
| A source that went back kept only to the copies that it held | Shared RTP numbers with frames that were still on their way | It starts above a count that has moved, or may have |
| Two leaders without stamps could not see that they count alike | Had a gap in HLS at a healing (real processes) | On one line of time, capture times are positions |
| Smoothing rested after a loss that only one source had | Played sound 17 to 20 ms apart in a split | The rest allows as much as is usual for the stream |
| Lost places have no stamps, and were not counted at a takeover | Skipped 230 pictures with no gap | A placed input counts by its places |

Each was checked by itself only on its own shrunk worlds, most of which are in `lab/sim/two_sources_test.cpp`.

## Together

Worlds with each breach, of 200. *Before* is 6d78f7b3. *After* is c99c96b2, which also has the mends of one source's input, so much of the gain is theirs.
Two later rules for RTP margins were not swept. The lagging splits, which have no legs, slates or muxers, gained nothing that can be told from chance.

| | `splits --any-options`, fresh seeds 9400001 on | lagging `splits`, 8100001 on |
| --- | --- | --- |
| repeated or reordered | 14, then 1 | 0, then 0 |
| early or late | 36, then 17 | 0, then 0 |
| `skew` | 22, then 6 | 3, then 3 |
| unlogged or false gap | 28, then 8 | 3, then 2 |
| an RTP number or HLS name shared, or RTP unlike | 19, then 14 | 10, then 9 |
| a segment with two numbers | 10, then 10 | 10, then 11 |
| kept every promise | 63, then 96 | 65, then 68 |
| frames missed | 22,506, then 13,353 | 13,923, then 14,441 |

## What failed

- **Beacons that tell the numbers last signed**, and not those of input that is held back ([the patch](trials/numbers-as-signed.patch)). It mended 9200135, and none of the ten lagging
  splits with a shared number. Two tests of single worlds failed with it, though both turned out to show older bugs.
- **Knowing a slate by the legs' status alone.** That comes up to 0.4 s late, so the first ten frames shared their numbers. The new sender now says so itself.
- **Refusing every picture that recurs and has no stamp.** A leg that goes back has each picture twice, and `RandomLegs` failed. The rule is only for finding a copy further on.
- **A margin at any new sender whose stamps run on.** RTP names a new sender after the encoder's own pause, which both sources have. It is left only where the very next picture follows.
- `takeover` 5300024 passed by the luck of its packets, and showed three different causes of a shared number under three sets of draws. There may be more.

## The price

A change of muxer opens a segment, and is now noticed. So the two sides of a split with two muxers number their segments one apart, where they had given one name to different bytes. That has [since been mended](joins.md).

## Left

- A leg that is held up at one source alone, in a split: `splits` 9200032, 9200089 and 9200193. A frame's time is its arrival, and the source cannot tell that from the encoder's own stutter.
- A source that starts in a split cannot be placed, so its side's segments have other numbers: 9200011, 9200056.
- Two muxers whose encoder restarts in a split can open a segment with the same first packet, and so under one name: 9200096, 9200110.
- Hidden losses on raw UDP at a source that cannot borrow: 9200011, 9200193. They are among [the limits](what-cannot-be-known.md#what-no-parted-source-can-know).
- The judge says `skew` where one of two parted sources was killed, though their inputs were beyond the slack: 9200180, 9200185.
- An edge that has followed a higher RTP count keeps its own until the new leader hears of that: `splits` 8100084 with lagging inputs.
- Nothing was deleted for these rules, so the code is no smaller.
