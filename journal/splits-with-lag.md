# Why most splits with lagging inputs break a promise

All figures are simulated, and the checker is unchanged. *Options* are `--input-dropouts --input-lag --recurring-content --new-routes`.
*Before* is `97e32fb`. *After* is `ffca60f`, which also has other fixes to the standby's shadow.

## The breaches, by cause

Of `splits` 5000000 to 5000119 with the options, before. Not every world was traced: the causes are those of the seeds that are named here or in the entries.

| breach | worlds | cause | outcome |
| --- | --- | --- | --- |
| `early`, `late` | 17 | An edge moved to earlier times. `late` was the same step, which moves the checker's median | [Mended](bugs/split-end-hurries-a-picture.md) but for one |
| | | A leader shed its offset twice | [Mended](bugs/offset-shed-twice.md) |
| `skew` | 3 | A standby restarted in the split | [Mended](bugs/restart-in-split-loses-offset.md) in two. In 5000080 the inputs are 1.1 s apart, as below |
| `rtp_reused`, `rtp_differs` | 8 | A count moved onto the other side's | [Mended](bugs/split-count-lands-on-the-other.md) |
| | | Twins counted on from different frames | [Mended](bugs/twins-count-on-apart.md) but for one frame in 5000053 |
| | | One side's copy of a frame lacked a datagram (5000073) | Open |
| `part_differs` | 1 | On raw UDP, one side's copy of a frame lacked a datagram that no counter showed (5000104) | Open |
| `segment_renumbered` | 3 | The encoder restarted while a source was blind (5000005) | [No design can](numbers-at-signing.md#where-two-demands-conflict) |
| | | A standby with a far input started a new count (5000002, 5000006). The numbers jump forward, and no name has two contents | Not tried |
| `no_stall` | 10 | An edge skipped ahead to the other side's times. In the three that were traced it never paused for over a frame, so the checker is wrong to say that it ran dry | Left as it is |
| `skew_in_split` | 68 | The inputs are over 200 ms apart | See below |
| `missed` | 80 | Not traced one by one. Where it was, a source had a dropout that the other could not lend, or an edge skipped ahead | Open |

The lag decides. After the fixes, 25 of the 32 worlds whose inputs are within 200 ms keep every promise, and 1 of the other 88.
Of the 94 that break one, 86 have only `missed`, `skew_in_split`, `no_stall` or `slow_recovery`.

## What no design can keep

**Skew, where the parted standby's input is behind by more than the latency.** The leader's edges play a picture 1.2 s after it reaches the leader. The standby does not have it yet.
Its edges can play it late or not at all, and the leader's can wait only by breaking their own deadline.

**Skew, where it is ahead.** In one world the leader and its side have died, and in another they are cut off. The standby hears the same in both. In the first it must bring the delay back to 1.2 s, and in the
second that takes it out of step. It could put that off, but any time that it waits is too long for one world or too short for the other.

**Frames that a side's only source never got.** Nothing crosses the split, so nothing can bring them.

**A lost datagram of null packets, on raw UDP.** They have no counter, so the source cannot know, and the two sides' parts differ by those bytes. We take this to be 5000104, whose feed has them, but did not compare the bytes.

This does not cover an input that is behind by 200 ms to about 800 ms. There a standby could keep the leader's times by spending the time for repair. That it does not is a choice, and the other was not tried.

## Before and after

Worlds with each breach, before and after. The seeds from 5100000 and 5300000 were fresh at the first sweep, but one rule was then narrowed by what they showed.

| worlds | kept every promise | `early` or `late` | `skew` | `rtp_reused` | other wrong numbers | frames missed |
| --- | --- | --- | --- | --- | --- | --- |
| `splits` with the options, 120 from 5000000 | 24, 26 | 17, 1 | 3, 1 | 7, 2 | 5, 5 | 9,571, 9,683 |
| the same, 120 from 5100000 | 28, 27 | 15 `early` and 4 `late`, 1 | 3, 2 | 4, 3 | 3, 4 | 9,633, 10,042 |
| `takeover` with the options, 40 from 5300000 | 16, 17 | 3, 0 | 0, 0 | **1, 3** | 0, 0 | 5,073, 4,991 |
| `mixed` with the options, 24 from 5400000 | 23, 23 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 22, 22 |
| `splits`, 100 from 5200000 | 98, 98 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 15, 15 |
| `takeover`, 40 from 5500000 | 36, 36 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 873, 873 |

No picture was wrong, repeated or out of order, and no number stepped back, before or after. `skew_in_split` is in 70 and 63 of the first two rows' worlds, against 68 and 62.

Three worlds have a shared RTP number that had none: `takeover` 5300027 and 5300037, and `splits` 5100086, which also has a part that differs. In each, some edges play a few frames of one epoch while others play the next,
whose count is near or higher, so no frame is set aside there. We take it that the packets' fates were drawn afresh, but 40 worlds cannot show that. `splits` 5200054 leaves a gap unlogged, before and after.
