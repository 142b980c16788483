# The account as a difference of sets

**Problem.** At e880e01e an edge guessed what each stall had cost, from the time, the stream's stamps and the causes that it had heard. The
account then had to take back the guesses that the source's record contradicted. It also cut every entry to the span before it reasoned, so
nothing made adjoining spans add up: an independent check found 15 of 425 sums off. A share of 72% stood beside 0 missed, and a slate passed for the match.

**The model.** Each party records what it did, and missed = published ∩ owed − played (`src/core/account/account.h`).

| step | what it gains by itself |
| --- | --- |
| Classify first, on an axis that no span changes; cut last | Spans add up, on 500 random records with 4 cuts each. The wall folds by the same cut, where it took the difference of two sums |
| Sets of times with `\|`, `&` and `-` | Each rule is a line. The account asserts that the classes tile what was owed |
| The edge records numbers and stalls, and the account counts | The edge's timer went from 429 lines to 186, and needs no stamps. An edge that was cut off is billed by what the source published, not by what it believed |
| Outputs open at their first frame and close at their last | An early output has 0 s unrecorded, where it had 2.5. The list that was repeated each second is gone |
| A frame's fate is final once the receiver's time to play it has passed | An SRT decoder's lost tail, 60 frames at 2 s, is no longer played |
| The time between timelines has its own column | An hour's step of the date is not unrecorded time, and no outage is hidden |
| Matches are entries | A backup gives a match's report, and the rest of a match is owed if its source dies for good |

## Beside the old account
`Tournament` worlds (`lab/sim/test_tournament.h`), simulated; every fifth has its sources away for a match. Each gives 18 rows: three sites, by all records,
by one source's and by the edges' alone, for the whole time and for 40 to 80 s. [trials/account-beside-the-old.cpp](trials/account-beside-the-old.cpp) prints them.

**Stored records.** The released program made 1,000 records, and both accounts read them. Of 9,000 rows for the whole time, four differ, each by at most
20 ms of unrecorded time: lost time is now measured at the mean rate of all runs, since the length of the nearest run depended on the span. Of the 9,000 rows for a part, all
that differ are the old account's cutting first:

| rows | old | new |
| --- | --- | --- |
| 115 | one more missed frame, from rounding twice | the parts add up |
| about 25 | up to 1 s of spoiled picture left out or added, where the gap lay before the span | as in the whole |
| about 35 | unrecorded time that the whole did not have, up to 6.35 s in a break; or a piece of under 0.25 s dropped from a longer absence | as in the whole |
| 1 | 317 missed, by the edges' records of twins | 319. The decoder lacked 317, and one twin's numbers are dated only roughly |

TRUTH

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
- We kept one claim for each moment. A feed's drop and a site's exclusion can share one, the drop was lost, and the time out of the plan was billed in three runs of four.
- We trusted the time over the numbers whenever no source's record covered a stall. With only the edge's own record that billed 1,499 frames for 900, after a change of frame rate.
  There it now needs the edge to have heard that the source was silent.
- A moment of no length cannot be in a set of half-open spans. A new leader's first claim was made 1 ns long, and then ended the outage that it followed.
- The first real run crashed at once: two classes were named `GapLog`.
