# The failures of one source, sorted by cause

Figures are simulated unless they say otherwise.

## The problem

[One line of time](inputs-on-one-line.md#left) left 23 worlds of `mixed --any-options` with a wrong answer, most of them untraced. We cut each world down to its source's region, with one relay,
one edge, no loss and only the source's faults. That kept nearly every breach, and took 0.7 s a world. Then we printed each datagram and frame around the breach. All sweeps below are of such *small worlds*.

| seeds | cause | rule |
| --- | --- | --- |
| 412 | A raw leg's first copy went on at once, so a leg that knew of the loss came too late | A raw datagram waits for a second copy. If they differ, the leg with more datagrams up to the next picture wins |
| 55 | A paced picture's tail came exactly halfway through the next one's time, which was the threshold | The threshold is a quarter |
| 84, 413, 429 | The framer learns counters afresh at each change of leg | For a second, the leg's own counters report losses |
| 429, 490, 557 | After a sender's first picture every step passed for usual | With no habit, a counter's jump between pictures is a lost one |
| 178, 489 | A new sender's loss was looked for only by a DTS | The PCR counts too, and so does sound |
| 282, 491 | A slow leg filled a hole at the times of what followed it | It fills it on the feed's line |
| 358, 464, 625 | A slate's tables, or its start, got in before the match | The match is asked first. At the start a slate waits 300 ms |
| 467 | Waiting in doubt for over half the slack moved the line | The whole slack may be used |
| 534, 653 | A held leg's next run came before the end of the last | It starts no sooner than a picture after it |
| 828, 1227 | Bytes beyond a hole went on air before another leg filled it | That leg is asked first |
| 420 | A new run's tables fitted the old counter, and joined the last frame | A count of 0 after an unusual silence ends the frame |
| 483, 979, 1121 | A piece of sound was cut by time, or by a loss that nothing showed | It is waited for as a picture is, and skipped if a silence leaves it unfinished |
| 243 | The lab's encoder went back by an odd number of fields, and did not tell the judge that half of them then leave late. And a PCR that is made from the DTS was interpolated | Both are mended |
| 883 | A still's first keyframe seemed unique, so a slow leg passed for a restamped one | The picture after it must be unique too. Asking that of the one before did not help, as there was none |
| `RandomLegs` | A slower second sender's pictures recur in its leg's ledger, so they passed for a still's and placed nothing | Only recurrence within one sender counts |

Each was checked by itself only on its own worlds, of which 14 are in `scenarios/inputs`.

## A frame's last datagram comes late

`steady-tone-replays-pictures` had one changed frame now and then. The tone has no part in it. Eight runs under provoked stalls showed nothing, but an encoder that stalls *between two datagrams of a frame* did.
Silence then ends the frame at one source, and not at the other. The late rest was either dropped, or taken for a frame that the leader had lost, and played twice.
`sources/late-last-datagram-changes-frames` does that some hundreds of times. On real processes, of 43,200 frames:

| code | changed |
| --- | --- |
| before | 43 |
| the rest is kept, and is no loss of the leader's | 22 |
| a frame also waits up to 700 ms after a full datagram, if its sender flushes short ones | 0 and 0 |

Marking such a frame as incomplete when the wait runs out made RTP numbers jump at a mere stop, and was dropped. The two sources can still differ if a stall ends near 700 ms, or the sender has no such habit.
The judge now accepts a frame without a picture's start if, joined to the frame before, it has the very hash of one that was sent.

## Together

| small worlds | wrong before | after |
| --- | --- | --- |
| 1 to 600, used for mending | 32 | 15, halfway through |
| 601 to 1400, fresh until then | not run | 46 halfway through, of which 44 were wrong before; some 12 were mended after that |
| 2001 to 2150, fresh | 10 | 10, of which 2 were new; the rule that caused those is among what failed |

The code grew by about 300 lines.

## What failed

- **At the start, every leg waits for the first in the list.** It mended 26 and 211, but then starts on a slow first leg, and four tests failed.
- **One logged frame wherever a new sender is joined in mid-run with stamps that do not fit.** It mended 875 and 1222. But another encoder looks the same, and for that one it is a false gap.
- **A raw leg that returns from an outage waits for the others to return too, and they may dispute it across their own hole.** It mended none of 843, 1042 and 1054, and 2060 then repeated pictures.
- **Skipping what has grown old in doubt** did not mend 849.
- **A held leg absorbs its own stall**, rejected on paper for 198, 216 and 862. An encoder's stutter looks the same, and smoothing that is skew against the other source.
- **Counting the splicer's silence from every handing over**, which differs by under a millisecond without legs, made `worlds feeds --seed 5` lose a third of one feed. That world passes by its dice.
- **Looking for a lender as soon as the input has a proof, and taking such a look for an answer** ([the patch](trials/look-for-lenders-at-once.patch)). `twin-tables-unseat-leader` then passed 10 of 10 runs, from 3 of 6.
  Its one more message gives `worlds feeds --seed 5` other dice too, so it waits until that world is mended.

## Left

| small worlds | what |
| --- | --- |
| 101, 280, 320, 411, 415, 958, 1115, 1201 | Whole pictures are lost on raw UDP and no counter shows it, which is among the limits |
| 624, 875, 929, 1139, 1197, 1216, 1222 | The only leg reconnects through a muxer with other stamps, so the loss is unlogged or miscounted |
| 26, 115, 211 | The only source restarts onto a slow leg, and the skip is not logged |
| 849, 903, 995 | A program goes back while legs are seconds apart: repeats, and frames early or late |
| 836, 1158 | The match resumes just behind one picture of the slate. A leg's first sample is from a burst |
| 1071, 1210 | Scrambled sound on raw UDP, from a muxer that does not always pad its end, plays cut short |
| 103, 567, 630, 660, 691, 697, 708, 843, 870, 1042, 1047, 1054, 1143, 1190, 1245, 1316, 1331, 1397 | Not traced to the end |

`RandomLegs` 5179 repeats a scrambled stream's first pictures, which came before its tables and so are in no ledger. In 5031 the input stops just after a padded packet that is not its picture's last.
