# The sweep after the lease: splits

All figures are simulated. A fresh sweep left 21 wrong worlds with splits: 14 of `splits --any-options` (seeds from 81006000) and 7 lagging ones (from 81007000).
A cause is *traced* if prints or a switch showed it, *read* if it comes from the logs and the code, and otherwise *guessed*.

**We suspected coasting, and it explains a third.** Five more share one cause in the RTP count. Five of the other nine are wrong without their split.

## Trials

| trial | worlds that became right | frames not played | missed |
| --- | --- | --- | --- |
| None, in all 21 | | 14,922 | 2,643 |
| No coasting while apart, in all 21 | 7 | 18,591 | 2,703 |
| The same, in those seven alone | 7 | 6,874, from 4,039 | 398, from 324 |
| Coasting ends 1.5 s after the other source's last vote, in those seven | 7 | 6,855 | 398 |
| A cut leaves room for unheard margins, in the six with `rtp_differs` and 81006194 | 5 | 8,084, as before | 904, as before |

Without coasting while apart, a hot leader's death still cost no frame in a small world, nor with half of the relays.
Fourteen of the 15 worlds in `scenarios/dark` were unchanged. `power-60-with-standby` stalls at once, and missed 4,536 frames, from 2,828.
Twelve right worlds of the sweep, seven `takeover` and five `splits`, stayed right and lost one frame more in all.
The price is that the smaller side of every split goes dark, even where both inputs are flawless. The bound of 1.5 s saves almost nothing.
Of 87 tests in `takeovers` that were tried, 11 fail without coasting, since they expect both sides of a hot pair's split to play.

## One side coasts while the holder departs

The switch showed that coasting is needed for each. How they part is read.

| world | ingredients | breach | how they part |
| --- | --- | --- | --- |
| 81006003 | Three programs; the holder restarts in the split | `segment_renumbered` | It starts cold, with a new count of segments, for pictures that the other side plays under the old one |
| 81006062 | Far legs, a slate; the same restart | `skew_in_split`, 642 ms | It starts by its own times |
| 81006148 | Far legs, a loop; the same restart | `skew_in_split`, 44 ms | Guessed to be the same |
| 81006091 | The holder cuts to a leg that lags by 283 ms | `skew`, 283 ms | The other side plays on by the old times |
| 81006028 | The standby restarts just before a short split, and both lead | `rtp_reused`, `rtp_differs` | Guessed: each counts on by itself |
| 81006194 | Lossy inputs; both sources restart in the split | `rtp_reused` | Not found. The breach comes after the heal, so the switch may only have changed the draw |
| 81007087 | Raw UDP, a still with sound; a loss as a split of 1.1 s begins | `part_differs` | Guessed: one side's part lacks sound |

**The rule:** a source that is apart signs only with the lease. Nothing finer can work, since a coasting source cannot learn that the holder has departed.

## A cut lands below the old leader's count

81007010, 81007032, 81007080, 81007112 and 81007158 have `rtp_differs`. In each the pair is cold, since the first source's input lags by 1 to 2.3 s, so the standby leads. It is on the smaller side, and has a loss in its last term.

Traced: the standby moves its count by its margin at each such loss, up to three times, and its edges send those numbers. The new leader cuts in one small margin above the count that it last heard.
In 81007080 the standby went from 1,817 to 5,687, and the cut from 1,812 to 2,322. After the heal the standby's edges cannot step back, so they keep a shift, and no longer merge with the others.

**The rule:** a source that cuts in while it is alone leaves room for three of a standby's margins, up to 16,000 numbers. It costs no frame, and a cut makes the sequence jump anyway.
By reading, the cap still leaves this open for three margins above about 5 Mbps, and for two above 8 Mbps, or sooner if the inputs are far apart. A restarted source that resumes its own epoch does not cut in, and is not covered.
Not tried, and better: a holder whose other source is cold needs no margin at all, since nobody else signs meanwhile.

## Left

None of these is mended, and none of the rules was tried. The ingredients are those of the shrunk world, but for 81006170.

| world | ingredients | breach | cause | rule or safe side |
| --- | --- | --- | --- | --- |
| 81006011 | No split. Two RTP legs 144 ms apart, both cut for 1.4 s; the standby is dead; few stamps | `unlogged`, `out_of_order` | Read: edges log a `hole` of unknown size, and the checker wants a gap, since RTP showed the loss. It then counts 30 numbers that nobody used, which makes the `out_of_order` | A loss that any leg's numbers show is a gap too |
| 81006108 | No split. Scrambled; two RTP legs 26 ms apart, both cut for 276 ms | `unlogged`, `false_gap` | Read: a `hole` is logged, as above | The same |
| 81006156 | No split. The standby lags by 2.9 s behind a second muxer; the leader restarts; the encoder stops twice | `unlogged` | Read: a `hole` is logged, and the checker refuses it since no input was cut. Guessed: the restarted leader passes over pictures up to a keyframe | Pictures that a source passes over always get numbers |
| 81006019 | No split. A cut to a second muxer's raw leg, which is then held for 1.1 s | `corrupt`, and in the whole world `unlogged` and `false_gap` | Read: it is the last frame before the hold. Guessed: it lacks its held rest, and the checker compares it with the first muxer's. Its bytes were not looked at | Skip a frame that only a silence has ended. Compare the bytes first |
| 81006004 | No split. Three programs; a leg reconnects by another muxer; a cut to it from legs that lag by 73 and 97 ms | `early`, 16 ms | Guessed: smoothing carries times across the cut, as in [the known case](wrong-worlds-traced.md#left) | A change of leg forgets all smoothing |
| 81006021 | The leader's input is cut for 403 ms just before a split; its legs are 65 ms apart | `skew`, 65 ms; 17 ms and `early` when shrunk | Read: the leader goes on by another leg's times within its last term, while the standby, still hot, signs the same pictures by the old ones | A hot successor waits out the horizon unless the leader's last beacon had whole input |
| 81006018 | The standby's input leads by 148 ms. It cuts to a far leg in the split, and then leads | `late`, 148 ms | Guessed: it keeps the offset that made it level with the old leader, after a cut that ended being level. The checker then goes by its own input | Every cut starts the line of time afresh |
| 81006170 | A still; far legs; a takeover for a loss 9 s after the heal. Right without the split | `early`, 24 ms, two frames | Guessed: the standby goes back for frames that it had timed across a hole of its own | A standby whose input has just had a hole is cold |
| 81007142 | Raw UDP. The leader restarts in a split, and loses 14 ms of input 70 ms later | `unlogged`, one frame, and so `out_of_order` | Guessed: the loss comes before the new program knows the counters and the pictures' period, so it sees no skip | A restarted source starts only at a keyframe that comes after it knows the period |
