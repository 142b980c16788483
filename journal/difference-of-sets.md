# The account as a difference of sets

**Problem.** At e880e01e an edge guessed what each stall had cost, from the time, the stream's stamps and the causes that it had heard. The
account then had to take back the guesses that the source's record contradicted. It also cut every entry to the span before it reasoned, so
nothing made adjoining spans add up: an independent check found 15 of 425 sums off. A share of 72% stood beside 0 missed, and a slate passed for the match.

**The model.** Each party records what it did, and missed = published ∩ owed − played (`src/core/account/account.h`).

| step | what it gains by itself |
| --- | --- |
| Classify first, on an axis that no span changes; cut last | Spans add up, on 500 random records with 4 cuts each. The wall folds by the same cut, where it took the difference of two sums |
| Sets of times with `\|`, `&` and `-` | Each rule is a line. The account asserts that the classes tile what was owed |
| The edge records numbers and stalls, and the account counts | The edge's timer went from 429 lines to 196, and needs no stamps. An edge that was cut off is billed by what the source published, not by what it believed |
| Outputs open at their first frame and close at their last | An early output has 0 s unrecorded, where it had 2.5. The list that was repeated each second is gone |
| A frame's fate is final once the receiver's time to play it has passed | An SRT decoder's lost tail, 60 frames at 2 s, is no longer played |
| The time between timelines has its own column | An hour's step of the date is not unrecorded time, and no outage is hidden |
| Matches are entries | A backup gives a match's report, and the rest of a match is owed if its source dies for good |

## Beside the old account
`Tournament` worlds (`lab/sim/test_tournament.h`), simulated; every fifth has its sources away for a match. Each gives 18 rows: three sites, by all records,
by one source's and by the edges' alone, for the whole time and for 40 to 80 s. [trials/account-beside-the-old.cpp.txt](trials/account-beside-the-old.cpp.txt) prints them.

**Stored records.** The released program made 1,000 records, and both accounts read them. Of 9,000 rows for the whole time, four differ, each by at most
20 ms of unrecorded time: lost time is now measured at the mean rate of all runs, since the length of the nearest run depended on the span. Of the 9,000 rows for a part, those
that were read follow from the old account's cutting first. 179 differ:

| rows | how |
| --- | --- |
| 117 | by one missed frame, which the old account rounded twice |
| 30 | in spoiled time, by up to 1 s, where the gap lay before the span or across its end |
| 29 | in unrecorded time. The old had time that its own whole did not, up to 6.35 s in a break, or dropped a piece of under 0.25 s from a longer absence |
| 3 | by one or two missed frames, and a gap more. In the worst the decoder lacked 317 and the new account says 319, from twins' own records |

The released program also ran 75 scripts of `tests/cases/account` on real processes, and both programs made each of their 100 reports. 16 differed: an output now has a row
in a span in which its host was down (8); a stall counts up to the last 22 s, where a piece that reached into them was left out (4); 1.065 s of joining that the
cut had made (1); 12 ms (1); a clock error from just after a host's move (1); and a remark in two pieces, since joined (1).

**New records.** 491 worlds ran with the new edge before the machine's time ran out, not the 1,000 that were planned. By all records, of 1,473 rows:

| | old | new |
| --- | --- | --- |
| more played than the decoder got | 0 | 0 |
| over 3 frames more missed than it lacked, apart from time that no source saw | 0 | 0 |
| a loss of over 3 owed frames in no column | 0 | 1, since mended (below) |
| missed equals all that it lacked, owed or not | 880 | 856 |

The other large differences were two rows with more time without input and less unrecorded, both nearer the truth, since a stall's first pieces are now told sooner.
By the edges' records alone, 14 old rows and 15 new ones hide a loss, and 2 old ones and no new one overcharge.

## Options that were not built
- *Drop the claims, and record each edge's periods of rights.* That is the right end, once decisions are one log. Today's claims stay, behind
  `entitlement()` in `owed.h`, which is all that the account asks of decisions. Stored records need that code in any case.
- *A converter from old formats.* The old and new edge differ in one function of ten lines (`with_guesses`), so the account reads both. An entry bears its
  format, as sources pass on entries that an earlier release stored.
- *Have the source record every frame's number and time.* The edge's skipped numbers are exact wherever one source numbered them, and where none did there is nothing to record.
- *A hash chain for each node.* Entries are numbered and sealed already. A witness would show a removed file only when its own record is named, and then the figures are whole anyway.
- *Make the share's divisor the time that was owed.* A site whose right began late would have 100%, and stored matches would change. The row has `not_owed_seconds` instead.

## Wrong guesses
- We spread a stall's numbers over all the time in which frames were made. An edge that was cut off in a pause had two damaged frames and no more,
  and those two then accounted for 10 s. Only `cut-in-break-report` showed it; no world did. Numbers now cover a pause only if the edge played again.
- We let the time count only for an edge that heard nobody. One that was frozen until after its right had ended logged no numbers, and 96 owed frames were in no column (seed 372).
  Any stall that never ends now counts by the time.
- We kept one claim for each moment. A feed's drop and a site's exclusion can share one, the drop was lost, and the time out of the plan was billed in three runs of four.
- We trusted the time over the numbers whenever no source's record covered a stall. With only the edge's own record that billed 1,499 frames for 900, after a change of frame rate.
  There it now needs the edge to have heard that the source was silent.
- A moment of no length cannot be in a set of half-open spans. A new leader's first claim was made 1 ns long, and then ended the outage that it followed.
- The first real run crashed at once: two classes were named `GapLog`.
