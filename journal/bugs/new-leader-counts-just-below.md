# A new leader counted just below what the last had signed

All figures are simulated. *Options* are `--input-dropouts --input-lag --recurring-content --new-routes`.

- **Found by** the random worlds with the options: `takeover` 5300024 and `splits` 5100108.
- **How it showed.** Some edges had played the higher count, and counted on by themselves, 28 and 41 above the others. For a second or more, twins sent other bytes under one RTP number.
- **Causes.** A source that is apart moves its count a little at each loss, and the other learnt that only from beacons and news.
  - In 5300024 it went back to mend a loss, and signed the later frames again with its exact count, though it held the first source's copies.
  - In 5100108 the source died in a split, two small moves after its last beacon. The survivor rose to that beacon and no further.
- **Fix.** A frame that is signed again keeps the numbers of a complete copy, and goes beyond an incomplete one if there is room. A leader whose count an earlier epoch's beacon raises goes two seconds' worth further.
- **Tests.** `Numbers.AreNotSharedWhenASourceGoesBackToMendTheOthersLoss` and `AreNotSharedWhenASourceDiesInASplitJustAfterItsCountMoved` are those worlds, and fail without the fix. Four in `TwoSources` hold the rules.
  Both worlds still miss frames and play apart, as [most do](../splits-with-lag.md) whose inputs are so far apart.
- **Cost.** The losing side's receivers may see one more jump at a split's end, of at most 4,000 numbers.
- **What failed.** Keeping an incomplete copy's numbers gave them to other bytes. Ignoring that copy put the next mended frame on them.

Worlds before and after, with [the fix for two muxers](two-muxers-break-hls.md). The first three rows were also used to find faults in that fix.

| worlds | kept every promise | `rtp_reused` | frames missed |
| --- | --- | --- | --- |
| `splits` with the options, 120 from 7400000 | 40, 41 | 3, 3 | 8,128, 8,083 |
| `splits`, 100 from 7410000 | 98, 98 | 0, 0 | 0, 0 |
| `takeover` with the options, 30 from 7420000 | 15, 15 | 1, 1 | 6,315, 6,302 |
| `splits` with the options, 240 from 7500000 | 74, 74 | **6, 7** | 12,456, 12,453 |
| `takeover` with the options, 40 from 7520000 | 17, 17 | 5, 3 | 9,058, 9,050 |

So most shared numbers have other causes. The new one is 7500103, and 7500037 has a slow recovery that it had not.

## Left

- A source that did not move after a loss of nine frames, which the other then mended (`takeover` 5300037).
- A complete copy that is given an incomplete one's numbers, where no later frame of the last source's is known (`splits` 7400055).
- A source whose first, large move comes after its last beacon, and which then dies. No seed shows it.
- Before and after, and not traced: an altered frame in `splits` 7500199, a repeated one in 7500000, and `rtp_differs` in `takeover` 7520010, 7520019 and 7520038.
  The first two have since been mended: [the altered frame](lost-pictures-packets-join-frame.md) and [the repeat](lagging-standby-repeats-restart.md).

## The two tests ran other worlds

As first written they left out the lines' queues and downloads, which `lockstep-lab worlds` draws, so they were not the worlds that had shown the bug.
`takeover` 5300024 with plain lines passed, and then failed once unrelated changes had moved its packets: 26 frames share numbers at 27.2 s, after a split in which both inputs drop out and the lead passes back and forth.
That was read and not traced. It is in `cases/open.txt`. The tests now run the worlds that were reported; both pass, and both fail with the fix taken out.

An independent check of that change judged it less strict: the plain world is a valid one, and as a whole world in `cases/open.txt` it would fail on missed frames anyway.
So its test is back, unchanged in seed and assertion, as an expected failure: `Numbers.DISABLED_AreNotSharedWhenTheLeadPassesBackAndForthAfterASplit`.
