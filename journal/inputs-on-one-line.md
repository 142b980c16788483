# One line of time for legs, and one count of what is lost

Figures are simulated unless they say otherwise. *Worlds* are `worlds mixed --any-options`. One is *wrong* if it has a wrong, partial, repeated, reordered, early or late frame,
skew, a reused number, an unlogged skip or a false gap.

## The problem

At `6d78f7b3`, 59 of seeds 1 to 200 were wrong. Sorting them by their feeds and faults gave five causes.

| cause | breach | worlds with it |
| --- | --- | --- |
| A leg had a lag only while it was tied by count, and lost it at each restart, slate or other muxer. A hole was filled at the times of what followed it | early | 32 |
| Hidden losses were counted only where every picture has its own DTS | unlogged | 31 |
| A picture's name took in its PES header, so a second muxer passed for another encoder | repeated | 8 |
| No frame of sound was ever damaged, and the signs of a hidden loss needed a DTS | corrupt or partial | 7 |
| A raw leg's count slips at a loss. The other legs' datagrams then seemed to lie beyond a hole, and were played again | early, repeated | among the above |

## Times

`input/leg_times` gives each leg a shift onto the stream's line, measured at equal pictures whether or not the leg is tied. It outlives restarts and slates.

| option | result |
| --- | --- |
| Measure each leg against the times on air | Rejected on paper. The first copy wins, so every sample is at most the leg's own shift, and the line ratchets earlier |
| Measure against one reference leg, and believe the first sample | 44 wrong, and *more* early worlds, 35. The burst after a stall was taken for a lag, and the feed paused by it |
| **The same, with three samples after an absence** | Kept. Three for a new leg too failed 19 tests: it must fill a hole in the first frame |
| A lone source takes a returning leg's own times | Kept only for a leg that was held. For a slow one it moved the line by 80 ms for nothing (seed 14) |

With a second source the line gains 0.2%, since that source's median is 1.5 s old, and nothing while it is silent. A leg then keeps the feed's times up to the whole slack.
A source that has restarted on a slow leg makes up for that itself, so its legs must not leap as well (seed 103, 685 ms early).

We guessed wrong twice about loops. A leg that is behind has had the picture a round ago, so a sample must be within half a round of what is expected. And the round must be remembered,
since the leg may have lost that one picture the last time (seed 64).

A raw leg whose video counter jumps is now untied if another leg can mend it, so its stray losses no longer cost their frames. A picture that turns up under a second number unties a leg too.

## Names

A picture's hashes are of its data, plus its DTS. So a muxer's difference in stamps can be taken off again, once one picture that is unique in both ledgers has shown it.
At first that was looked for at every call. A loop whose stamps run on then passed for a restamped copy after an outage (seed 167), so a copy keeps its muxer until it breaks.
Only legs are placed so. A standby compares its frames with the feed's by their own stamps in several places, so a restamped one still counts as another encoder.
A second sender on one port is thrown away before the ledger sees it. The sender lock now keeps how its pictures begin, which places it when it takes over.

## Counting what is lost

`ts/picture_pace` has one rule for three clocks: the room since the last picture that showed the same clock. It replaced two counts in the intake.
Sound waits for the tables' counters, as pictures did.

Across a restart, time overcounts by the encoder's pause and bytes by its opening keyframe, and either is a false gap. So only a clip that is seen to loop is counted by time.
Otherwise one frame is logged, and a slower leg is waited for.

## Loans

A follower whose ledger shows another muxer neither lends nor borrows. The splicer remembers ten seconds of lent pictures, since a slow leg, or one that returns after a slate, brought them again
long after its 700 ms of packets had gone.

## Result

| step | seeds | wrong |
| --- | --- | --- |
| before | 1 to 200 | 59 |
| names, counts, sound, and the first line of time | 1 to 200 | 44 |
| three samples, untying a raw leg, and two corrections to the judge | 1 to 200 | 16 |
| fixes for those 16 | 201 to 400, fresh | 13 |
| the same code, `worlds splits` | 9300001 to 9300100, fresh | 7, from 33 |
| fixes for some of those | 401 to 500, fresh | 11 of 100, which is no better |

The steps within a row were not measured apart. By breach, the second row took `unlogged` from 31 worlds to 9, `repeated` from 8 to 1, and wrong or partial frames from 7 to 1.

## Memory under overload

Real, on one core for both sources, with 16 feeds of 20 Mbps for 45 s, once each. Each feed's queue could hold 32 MiB, which is 1.5 GB for 48 feeds, and all of it was then framed though it was overdue.
A queue is now thrown away once it has waited a second longer than the slack. The busier source's peak went from 1,726 to 1,251 MB. Both runs had levelled off, and both missed nine frames in ten or more.

## Left

| seeds of `mixed` | what |
| --- | --- |
| 55 | A paced raw leg loses 16 packets inside a keyframe, and a leg 7 ms behind it has them |
| 101, 320 | One or two whole pictures are lost on raw UDP, and no counter shows it. That is among the limits |
| 84 | The same for 12 pictures, just after a change of muxer, when no table's counter has a past |
| 260 | A still picture without a stamp has the same name every time, so a slow leg is not placed |
| 198, 216 | A leg that is held and then stalls is late by both |
| 243, 282, 358 | Frames 20 to 35 ms off. Not traced |
| 420, 483 | Wrong bytes as a frame of sound alone. Not traced |
| 489 | 143 scrambled pictures unlogged at a reconnection. Not traced |
| 411, 412, 413, 415, 429, 490; 467, 491 | One to five frames unlogged; frames up to 28 ms off. Not traced |

`RandomLegs`, with the seeds of [the ledger's journal](ledger.md#what-is-left), failed in 6 of 2,000 after the first step, where it had failed in 7.
Three are one world, whose input stops just after a padded packet that is not its picture's last. One is a second sender first heard at the first picture, which is among the limits.

The code did not shrink. The new line of time and the check of sound are larger than what they replaced, and the framer still judges a new sender's loss by its stamps,
since after a hole there is no equal picture for the ledger to go by.
