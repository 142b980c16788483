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

## What the first tracing left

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

## The second tracing

We traced that list, and the wrong worlds of 2001 to 2150. No new seeds were swept. Each rule was checked by the worlds in its row, a few rules at a time.

| small worlds | cause | rule |
| --- | --- | --- |
| 843, 1054, 2124 | All legs lost the same pictures. The raw one's counter ran on, so a later tail kept the numbers of the lost one | When only the stamps show a slip, the leg takes back all that no other has confirmed since its last picture began |
| 1071 | Time began a frame in a hole, which forgot the hole | A hole counts until sound has come, or a cut |
| 1210 | A new sender's sound broke off before it had a habit | Sound that stops without showing its end is skipped, unless most pieces show none |
| 2001 | 16 packets were lost inside a piece of sound | A silence inside it that is as long as the stamps' skip spoils it, as it does a picture |
| 903 | A slow leg was paired with the later of two rounds, so its step back passed for a loop | Where the feed went on otherwise, a step back is to what has played |
| 677 | Each ledger held one piece of a still, which seemed unique and so showed another muxer | A ledger's only picture proves nothing |
| `RandomLegs` 5179 | A ledger's first picture passed for a clip's opening | A new sender opens a clip only with a keyframe |
| 849, 697 | A leg that had waited seconds in doubt played all of them, late | Beyond a hole, what is older than three quarters of the slack is skipped |
| 1139 | Pictures of a new run that were passed over in doubt had no numbers | The chooser counts them |
| 995 | A program went back while a leg was away, which then seemed slower by one round | A sample that fits the leg's former shift restores it |
| 836 | A slip untied the leg on air, and a slate took over from it | No leg that is listed later succeeds one that works |
| 1158, 115 | A new leg's first sample was from a burst | Such a leg needs three |
| 103 | After a restart on a slow leg the source made up for the lag, and the legs gained it again, until frames were some 700 ms early. The next restart kept that offset on a fast leg | The legs gain no faster than the source gives back. With several legs an offset outlives a restart only if the stamps bear it out |
| 2113 | The capture clock smoothed towards the times from before a pause of the line | It starts afresh there |
| 2032 | A frame without a stamp passed for a reconnection's backlog | The backlog ends with the first stamp that is on time |
| 903 | One program's short step back passed for a delay | The capture clock starts afresh there too |
| 115 | An edge took a loop's keyframe for a repeat, and was dark for a round | A picture that has played twice places nothing |
| 1042 | A loop began again in a loss, for the first time or at a hole of its last round, and the legs waited for a round | One sender that has had the time to begin again has done so |
| 1316 | A picture from a round ago passed for a slipped count | Only the ledger's 11 s count |
| 660 | One program went back in a loss, and the others waited for it | The frame passes, as it does without a loss |
| 630 | A restart on the same raw port lost its opening tables | Tables after a silence, before a seam, open a run |
| 691, 1245, 2148 | A raw leg went on for an RTP leg, and the framer still took every loss for told | The chooser tells it |
| 320, 1047 | A second loss came before the tables had shown the first | A skip in that time is a loss |
| 1143 | The jump of a counter was laid to the frame before the skip | That frame counts too |
| 1071, 1115, 708, 1331 | Lost sound was not counted if scrambled or just after a start, and too much at a change of muxer | Its PCR, its counter and the known difference in stamps count |
| 870, 875, 1197, 1222, 2049 | The only leg returned in mid-run with stamps that do not fit | One frame is logged |

The last row had failed above, because another encoder looks the same. We took it all the same: a takeover logs one frame for such a cut, and that encoder did make pictures that nobody played.
`Intake.AnotherEncodersStampsCountNoLoss` now expects exactly that one. The skip of what has grown old needs a slack, so the `MissedRestart` tests, which set none, still play everything late.
26, 198, 862 and 2144 passed once [the work on two sources](two-sources-traced.md) was beneath this, which changed the judge too.

`slow-pictures-full-datagrams` failed in 1 of 3 real runs. A picture's tail that comes 400 ms late was believed only if the next picture began within 0.5 ms of it, but a tail can fill a datagram of its own,
and a busy sender is slow with the next. That was found by reading. Slow pictures whose stamps do not skip now have half their time for it.

An independent check found two easings of the judge in the first tracing. A frame in two pieces now passes only if the first ends with a full datagram, and the second comes after the source's whole wait.
The allowance for a program that goes back by an odd number of fields is gone. That made 243, 630, 660 and 836 fail, with 2,365 early frames.
A second field in a multiplex is now timed by its arrival, which leaves 36; those that we looked at come just after a loss.

These failed:

- **Preferring the times of a leg with three samples** mended 1158, but not 115, where no other leg had the datagram yet.
- **Knowing a loop's next round by its period**, or by an earlier round, did not mend 1042, which was in its first.
- **Logging one frame for a cut to an unplaced leg in a source's first 10 s** logged 1 of 211's 13. But `two-legs-return-in-a-burst`, an ordinary fallback, then had a false gap.
- **Skipping by the whole slack** left one frame of 697 late.
- **Logging a frame for sound whose counters run on into other stamps** gave 829, 890 and 977 a false gap, since an encoder may restart behind a muxer. Only sound that opens without tables counts.

## Left

| small worlds | what | why it stays |
| --- | --- | --- |
| 101, 280, 411, 415, 958, 1201 | Whole pictures are lost on raw UDP, and no counter shows it | An encoder that leaves them out sends the same bytes |
| 624, 929, 1216, 2129 | The only leg returns with stamps up to 1 s later, and too many are logged | A faster way with the same muxer looks the same, and is more common |
| 567 | A loss of scrambled fields is counted one too long | No stamp says which field follows it |
| 211 | Source and encoder restart together, and a slow leg goes on air in the old run. The cut to a fast leg skips 13 frames unlogged, and 3 are 10 ms early | The legs have no picture in common yet, so the fast one may be another encoder. Waiting for the first leg, and logging the cut, are among what failed |
| 1190 | A loss hides a program's step back by one picture, and 10 frames are 17 ms early | A longer way looks the same, and is smoothed |
| 243, 642, 660, 836 | A program has gone back by an odd number of fields, and the field after a loss is up to 40 ms early | It looks like a first field that is late. The lab's pairs of fields part at such a step, which we have not seen an encoder do |
| 849; the whole worlds 903 and 1210 | Frames that a leg had are skipped and logged: 101, 23 and 1 | The first waits in doubt, and a shorter wait has not been tried. The others are not traced |
| `found/leg-grows-old-in-doubt`, which is 849 with fewer faults | A program goes back by about a slow leg's lag, so that leg is paired with the later round. It takes over, and 82 frames repeat, where 92 did | Two fixes were left: keeping a leg in its round by its measured shift, or naming a picture by the other programs too. [The repeats are mended below](#a-leg-stays-in-its-round) |
| 216 | A leg that is held and then stalls is late by both | An encoder's stutter looks the same, as above |

## A leg stays in its round

In `found/leg-grows-old-in-doubt` the slow leg was rightly paired, 2.96 s behind, until a program went back by 2.8 s. The rule that moves a copy to a loop's nearer round then moved it,
and it seemed to be ahead. That rule now asks the leg's past first. A loop fits two lags that are a round apart alike, but for its losses, and a stream that went back once does not.
So a leg stays if over half as many again of its pictures fit the lag that it has. That margin is for losses, and no other was tried.
The lag is the ledger's own and not the shift of `LegTimes`, which is in doubt after each reconnection and which a second source does not have.

| rule | frames repeated | the same, if the leg reconnects with stamps 4 s apart |
| --- | --- | --- |
| before | 82 | 82 |
| the past is compared by heads, which include stamps | 0 | 82 |
| by heads without their stamps | 0 | 0 |

The world's unlogged skip and its 74 false gaps went too. The 64 known small worlds have exactly the breaches that they had. Both columns are in `scenarios/inputs`, as `program-goes-back-by-a-legs-lag`
and `program-goes-back-as-a-leg-is-restamped`.

- **Giving a leg that is restamped throughout its whole past** was dropped. It is compared only from its last equal picture on, so it finds no earlier round, and such a world passed before too.
- **Naming a picture by all programs** was not built, since nothing was left for it to mend. Two muxers may interleave programs differently, and would then give one picture two names.

The world still fails as 849 does. After the encoder's restart the fast leg waits in doubt, and 109 frames that it had are skipped and logged, as before.
A leg that first connects while the program is repeating has no past to ask.
