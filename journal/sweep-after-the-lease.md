# A sweep after the legs and the lease

The studies' 93 worlds went from 69 with a wrong answer to 5. But the rewrite was mended against those, so this sweep took seeds that nobody had tried.
**36 of its 800 worlds gave a wrong answer**, which is any breach but missed frames, slow recovery or a flooded line. All figures are simulated, at 976e9d8e.

| kind | seeds | wrong | kept every promise | missed of due | not played |
| --- | --- | --- | --- | --- | --- |
| `mixed --any-options` | 81003000 to 81003199 | 9 | 176 | 2,151 of 749,090 | 83,301 |
| `takeover --any-options` | 81002000 to 81002199 | 6 | 118 | 8,296 of 923,287 | 102,399 |
| `splits --any-options` | 81006000 to 81006199 | 14 | 100 | 10,333 of 864,134 | 120,446 |
| `splits --input-dropouts --input-lag --recurring-content --new-routes` | 81007000 to 81007199 | 7 | 66 | 21,085 of 897,910 | 106,819 |

The `mixed` and `takeover` worlds were made small first: one edge and at most one relay in a region, 1 Mbps, and no faults of edges or lines. So `lab worlds` with the same seed may give another result.
0.4.0 was not run on these seeds.

We had guessed that 5 in 93 hard worlds meant under one in a hundred fresh ones. It was one in 22.

## The wrong worlds

| seed | breaches | the first |
| --- | --- | --- |
| 81003024 | early | at -6.4 s, frame 269 left -15.9 ms from its true deadline, over 0.0 ms |
| 81003049 | false_gap, unlogged | at 28.0 s, it skipped 8 frames from number 1718 of epoch 1264567050 on, and logged 0 |
| 81003066 | early | at 9.9 s, frame 978 left -9.0 ms from its true deadline, over 0.0 ms |
| 81003083 | early, false_gap, unlogged | at 33.2 s, it skipped 7 frames from number 994 of epoch 1361724374 on, and logged 0 |
| 81003094 | early | at 19.0 s, frame 522 left -39.8 ms from its true deadline, over 0.0 ms |
| 81003105 | early | at 46.4 s, frame 3295 left -17.0 ms from its true deadline, over 0.0 ms |
| 81003113 | false_gap, unlogged | at 23.6 s, it skipped 18 frames from number 1805 of epoch 1403827279 on, and logged 0 |
| 81003146 | unlogged | at 20.7 s, it skipped 150 frames from number 1211 of epoch 1729926677 on, and logged 0 |
| 81003167 | false_gap, unlogged | at 9.9 s, it skipped 5 frames from number 436 of epoch 1354587505 on, and logged 0 |
| 81002035 | false_gap, unlogged | at 27.8 s, it skipped 0 frames from number 1894 of epoch 2656700467 on, and logged 231 |
| 81002050 | false_gap, unlogged | at 18.6 s, it skipped 1 frames from number 1249 of epoch 2160883861 on, and logged 0 |
| 81002094 | corrupt, repeated | at 8.8 s, frame 1051 came after frame 1058 |
| 81002112 | false_gap, no_keyframe, repeated | at 32.7 s, frame 2401 came after frame 2462 |
| 81002157 | late | at 32.5 s, frame 2467 left +59.8 ms from its true deadline, over 0.0 ms |
| 81002180 | partial, unlogged | at 34.6 s, frame 2158 came out changed, 1316 bytes for 3948 |
| 81006003 | segment_renumbered | at 10.2 s, segment 19 is 100018 at another edge |
| 81006004 | early | at 18.9 s, frame 1659 left -15.9 ms from its true deadline, over 0.0 ms |
| 81006011 | out_of_order, unlogged | at 5.8 s, it skipped 30 frames from number 332 of epoch 1651015486 on, and logged 0 |
| 81006018 | late | at 10.6 s, frame 1019 left +148.0 ms from its true deadline, over 0.0 ms |
| 81006019 | corrupt, false_gap, unlogged | at 17.5 s, frame 1528 came out changed, 2820 bytes for 2444 |
| 81006021 | skew | at 3.0 s, frame 710 left a-edge-0 65.1 ms after b-edge-0 |
| 81006028 | rtp_differs, rtp_reused | at 5.1 s, b-edge-1 sent other bytes under its sequence numbers, from 2854 |
| 81006062 | skew_in_split | at 6.5 s, frame 920 left a-edge-1 642.2 ms after b-edge-0 |
| 81006091 | skew | at 8.2 s, frame 851 left a-edge-0 283.2 ms after b-edge-1 |
| 81006108 | false_gap, unlogged | at 21.8 s, it skipped 8 frames from number 911 of epoch 2462531188 on, and logged 0 |
| 81006148 | skew_in_split | at 12.0 s, frame 520 left a-edge-0 43.9 ms after b-edge-1 |
| 81006156 | unlogged | at 14.3 s, it skipped 74 frames from number 929 of epoch 2358922911 on, and logged 0 |
| 81006170 | early | at 25.9 s, frame 1983 left -24.1 ms from its true deadline, over 0.0 ms |
| 81006194 | rtp_reused | at 15.8 s, b-edge-0 sent other bytes under its sequence numbers, from 4670 |
| 81007010 | rtp_differs | at 15.7 s, sequence 5299 and stamp 388407418, where a-edge-0 has 3549 and 388407418 |
| 81007032 | rtp_differs | at 21.3 s, sequence 8589 and stamp 388917501, where a-edge-0 has 5953 and 388917501 |
| 81007080 | rtp_differs | at 9.5 s, sequence 6041 and stamp 387645056, where a-edge-0 has 2643 and 387645056 |
| 81007087 | part_differs | at 4.0 s, 1210605437-12.3.ts has other bytes at another edge |
| 81007112 | rtp_differs | at 12.3 s, sequence 4578 and stamp 388100918, where a-edge-0 has 4450 and 388100918 |
| 81007142 | out_of_order, unlogged | at 7.8 s, it skipped 1 frames from number 397 of epoch 4067524581 on, and logged 0 |
| 81007158 | rtp_differs | at 14.2 s, sequence 4065 and stamp 388271900, where a-edge-0 has 3594 and 388271900 |

## What came of it

The wrong worlds were traced in two halves, and six causes were mended. With them 20 of the 36 are still wrong, by a rerun of those worlds alone. Two of the rest may have become right by chance. No fresh sweep was run after the mends.
To end coasting in a split would close seven more, but darkens the smaller side of every hot split. That is [a trial](trials/no-coasting-while-apart.patch), and eleven tests fail with it.

## The manual's older figures

Before the lease, `takeover` kept every promise in 94 of 100 worlds and missed 253 frames per million. `splits` had 194 of 200 and 112, so it now misses nine times as many.
With lagging inputs it had 65 of 200 and 14,447, with skew during the split in 64 worlds. That skew is gone from those seeds, but 24,032 per million are missed.
These are 0.4.0's worlds with `--any-options`, from seed 9500001 on.

| kind | worlds | kept every promise | a wrong; a partial frame | repeated; reordered | early; late | skew within the slack | an unlogged skip | a false gap |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `splits` | 300 | 147 | 1; 3 | 6; 7 | 10; 8 | 9 | 12 | 9 |

At `efef178`, a real `tournament` missed 10 frames and had one late: the run's largest keyframe, of 226 kB, which sixty edges write at once.

Real `tournament` runs of 70 s alternated between 0.4.0 and 9481dc5a on 32 quiet cores. All six kept every promise. They took 512, 513 and 497 s of processor time with 0.4.0, and 464, 515 and 495 s after.
