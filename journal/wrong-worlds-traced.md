# The wrong worlds that the rewrite left

All figures are simulated, in small worlds.

**Problem.** After [one leg](one-leg-on-air.md), [hot and cold](hot-and-cold.md) and [the lease](lease.md), 11 of the 93 worlds that an independent check had kept still had a wrong answer, and so did a dozen others.
Each was traced by printing every frame's arrival, capture and stamps. Hardly any had its cause in the choice of legs.

| what was wrong | cause | rule |
| --- | --- | --- |
| Frames up to 47 ms early, in three worlds | A loan was dated by the median lag of the last 700 ms. That was wrong after a hold-up of the lender, or once the borrower's own input had become later. A small picture was timed by the next one's start, even across a loss | Each input is taken where it was the most punctual by its stamps, and a loan never goes on earlier than the newest common picture shows. A loan that lingers is timed again |
| Seven frames 13 ms early | After a cut to a quicker leg, that leg's pictures were taken to show that the loan's were due | They date no loan |
| A picture cut short | A raw lender had lost 16 packets unseen, and the borrower, on RTP, did not look for such losses | A loan says whether its transport can hide one, and the borrower then looks until its sender restarts |
| A field 17 ms early, in a multiplex | A second field was dated by the first one's stamp, after a lost frame or before a new sender's tables | It is known for one there too |
| Frames 17 ms early, in a multiplex | One program's clock stood still, and its last such stamp began the new fit | A stamp that has not advanced is no sample |
| A false gap after a cut | The cut began at a second field, which was read as a first | After a skip, as after a loss, a field without a PCR places nothing |
| A false gap at a rewind | Two fields that came together made the next step look like a silence | The step is measured against both |
| 43 frames unlogged | They were lost just after a cut's first picture, when nothing had a pace yet | The edge logs a `hole`, by the pace before the seam |
| Sound unlogged, in three worlds | A multiple of 16 packets was lost, or frames at a loop's seam. Only pictures had a `hole` for that | A pause of over 500 ms and two frames is a `hole`. At a seam, a loss that RTP shows is one frame and a `hole` |

The checker refused one honest log: the gap for a frame's rest that a lagging standby lent too late. It now accepts that, and the rest is still lost.

## Results

The 93 worlds went from 11 wrong to 5. They missed 3,542 frames for 3,298. That is all in one world with a throttled source and a split, whose takeovers fell otherwise.
Of 75 fresh worlds (`mixed`, `takeover` and `splits --any-options`, 25 seeds each from 74500000), the same two were wrong before and after, so that sample shows no gain. They missed 2,804 frames for 2,835. The rules were added in four batches, and not run one at a time.
`lone-source-restarts-with-fields` and three of the five kept `splits` were right before these rules.

## Wrong guesses

- **The most punctual samples alone give the lag.** Not if the borrower's line has just moved later. By reading, the newest sample alone fails while the lender is held up. Hence the greater of the two.
- **Forgetting the DTS after a skip is enough.** The count then went by a PCR from before the cut, and the false gap grew from 1 frame to 38.
- **A frame's span will do for the pace before a seam.** It is 0 or a default at a feed's start, which logged a false `hole` in five tests.
- **The framer should wait for a lagging lender's rest.** It would lengthen every silence of a pair of sources, so it was not built.

## Left

| world | what is wrong |
| --- | --- |
| Three of the 93, with sound alone at 60 frames a second | The source cuts sound every 20 ms at most, so the checker counts other frames from the start. At 46.875 a second all three are right |
| `lagging-backup-encoder-repeats`, `slate-leg-pauses` | The other two of the 93: see [hot and cold](hot-and-cold.md#left) |
| `early-with-fields-on-legs` | After a cut, the line of two merged legs moves by their 19 ms, and frames leave 18 ms early. The cause of the move was not found |
| `scrambled-legs-miscount-a-restart` | A restarted encoder's first 8 pictures are skipped with only a `hole`. The false gap after it may be the checker's counting on from there |
| `sound-on-legs-miscounted` | When all three RTP legs fail for 325 ms, the selector cuts and logs a `hole`, though the numbers show the size. A later false gap was not traced |
| `restart-while-source-is-deaf` | A restarted encoder's first two pictures are skipped at a cut, at the end of a gap with another cause. Edges log that gap and a `hole`, which the checker does not accept. A rule that asked another edge to show the cut did not help, since all have the gap |
| `mixed --seed 567 --any-options` | A loss of scrambled fields ends before a second field, which has no clock. The gap has the right size, and is logged one frame late |
| `looped-multiplex-shares-rtp` | Two edges send other bytes under one RTP number. Not traced |
