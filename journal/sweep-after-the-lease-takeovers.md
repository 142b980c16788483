# A sweep after the lease: `takeover` and `mixed`

All figures are simulated, in small worlds.

**Problem.** A fresh sweep still had wrong answers in 6 `takeover` and 9 `mixed` worlds, and so did `early-beside-a-change-of-leg`.
A cause is *traced* if it was seen in a print of each frame's arrival, capture, stamps and leg. It is *read* if it comes from the nodes' logs and the code, and otherwise *guessed*.
Names are of shrunk worlds in `scenarios/found`.

## Causes with a rule that was tried

| worlds | ingredients | what was wrong | cause | rule |
| --- | --- | --- | --- | --- |
| 81002094, `loan-repeats-across-a-new-muxer` | Two sources. One's leg reconnects with another muxer while it borrows, and the encoder then restarts | 7 frames repeated, 1 corrupt | Traced. The lender's log held the new muxer's copies of pictures that had aired. Their bytes differ, which the borrower took for proof that they came later | After a break of unknown size, a loan goes on only at a picture that has not passed |
| `early-beside-a-change-of-leg` | Two sources. The leader returns to a leg that is 314 ms quicker | 407 frames early | Traced. A loan filled the leap, so 19 pictures got one capture time and the framer never heard of the cut. By reading, the loan had been timed again by the new leg | No loan begins at a cut that follows no silence |
| 81003066, `unmeasured-leg-leads-early`; 81003094 | Merged legs, one of which has only just joined | Up to 29 frames early | Traced in the first, guessed in the second. A leg counts as level until it has been measured, so one that was 57 ms ahead moved the line, and its measuring moved it back | An unmeasured leg waits for the leg that the stream follows. If it has to go on alone, the line begins afresh with it |
| 81003024, `raw-fields-lose-their-merge`; 81003105; `early-with-fields-on-legs` | Fields that share a stamp, on a raw leg beside another | Hundreds of frames early | The legs' changes were traced, and their reason read. The stamps step by 0 and then by a whole picture, which passed for a hidden loss. So the raw leg kept losing its place, and unmeasured legs took turns. In 81003105 legs 340 ms apart got merged that way | The step after two such fields is compared with the picture's period |
| 81002157; 81003049, `outage-forgets-a-legs-skew`; `sound-on-legs-miscounted` | All merged legs fail for over 250 ms, and a slower one is the first back | 4 frames 60 ms late; in sound, a `hole` where a gap is due, and false gaps | Traced. The line began afresh with that leg, whose measured skew was forgotten, so it moved 29 or 61 ms later. That this spoils the count of sound is guessed | A leg that goes on with the same sender keeps its skew |

The 16 ms by which so many frames were early is no common cause. Where pictures are squeezed into one moment, the first wrong one is one frame early, and the checker names only the first.

## Causes without a mend

| worlds | ingredients | what is wrong | cause | rule or safe side, untried |
| --- | --- | --- | --- | --- |
| 81002112 | A backup encoder. The source that takes over has a leg 1.5 s behind on air | 61 frames repeated, then false gaps | Read. It is `lagging-backup-encoder-repeats`: nothing compares two encoders' pictures, and the cut's horizon is shorter than the lag | A source with another encoder waits out the greatest lag that legs may have, or at least the lag between its own legs |
| 81002180, `loan-in-a-multiplex-is-partial` | Three programs, a still, two muxers, raw UDP, and losses at both sources within 200 ms | A frame of 1,316 bytes for 3,948 | Traced as far as this: the frame came by a loan, which leapt over four pictures that the leader's own legs were still holding for a repair. Guessed: the lender had lost packets of the other programs only, so the picture looked whole | In a multiplex, a frame with a break of the loan in it is damaged |
| 81003083, `unmeasured-leg-repairs-late` | Merged legs, a stamp on every ninth picture, and a leg 115 ms behind that has just come back | 3 frames early; 7 skipped with only a `hole` | The first is traced. An unmeasured leg's repairs are dated by the hole's far end, up to 67 ms late, and the line then steps back. The second, at a cut, was not traced | Date a repair between the hole's two ends, or let no leg repair before it is measured |
| 81003167, `restart-lies-in-an-old-hole`; 81003113; 81003146; 81002050 | An encoder that restarts more than once in 11 s, each time with nearly the same first stamp | Its first 1 to 150 frames are skipped and no gap is logged. False gaps follow | The late start is traced in the first three. Read: `AiredPictures::lies_in_hole` takes the new run for the unaired part of an earlier break. The false gaps are guessed to be the checker's counting on. 81002050 loses one piece of sound, and is only guessed to be of this kind. So is `scrambled-legs-miscount-a-restart` | Skipping is the safe side, and three of them were seen to log a `hole`. Either the checker accepts that, or a leg that is alone and has the same sender is never refused after a silence |
| 81002035, `restart-passes-for-a-loss` | Inputs 890 ms apart, two muxers, and an encoder that stops for 3.9 s | A false gap of 231 frames, the length of the stop, with a `hole` | Guessed. `Framer::count_across_senders` counts the silence as surely lost, since the new run's stamps lie ahead and the muxer's counters have jumped | Where stamps and silence disagree across senders, log the `hole` alone |

## Results

The rules were tried in two batches. The first three closed 81002094, 81003066, 81003094 and `early-beside-a-change-of-leg`, and the last two closed the others.
Of these 16 worlds, 8 are still wrong. With further worlds of the sweep that have legs, 102 ran in all. None became wrong, and two `splits` became right (81006004, 81006011).
The 101 that had figures from before missed 3,174 frames for 3,223, and left 46,477 unplayed for 47,382.
One known world got worse in frames: `early-with-fields-on-legs` misses 488 for 258, which was not traced.

## Wrong guesses and doubts

- **The rule for unmeasured legs would close the worlds with fields.** Alone it closed none of the three.
- That rule knows an unmeasured leg only by its having no shift, like the leg that the stream follows. `LaneTime` could say it exactly.
- The loan's rule knows a picture by its stamp or its first packet, so a new muxer that also stamps anew may still repeat. No world showed that.
