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

## Owed from the log of decisions
**Problem.** A leader claimed each start and end of a right as it saw it pass. So a right that turned while no source ran had to be reconstructed by the next
leader, by a binary search of the table and a guess at when the last one had died, and a leader that was cut off made claims by an old table.

**Now** the leader records an edge's *terms* whenever the log changes them: its site, all its periods, and the log's place. The account folds them by one rule,
`owed = (owed − (onwards(cut) − right)) | (onwards(since) & right)`. A claim of format 3 is terms of all time or of none, so one function reads both. Terms from an older log, between two
of a newer one, are void. The stored records of the tests give the same CSV, and the 82 scripts of `tests/cases/account` passed on this step alone.

| option | why not |
| --- | --- |
| Record the log's entries, and replay them in the report | A backup would hold every site's rights, the stored format would be the log's, and revocations and edges that no plan lists are outside the log in any case |
| Drop `roll_call` and `dropped` too | They say that a list is whole, and that a source closed the feed. Both are things that a source did, and neither is a guess |
| Record the off-air periods ahead, like the rights | The account cannot tell a time with no leader from one whose record is lost. So the next leader still records those that fell in the time that it knows to have had none, now from `off_air_periods`. That also ends an outage at an `off-air` that was given meanwhile |

## The head of a record
A seal names the next file only if one key began both on one day. So the newest file could go unnoticed after a change of key, and so could the newest day. Each folder now has
`head.seal`, a signed list of its files, which each key replaces. Without it a record of format 4 is `unchecked`, and a node that finds it gone says so in the next.
Hashes between files would add nothing: each file's lines are a hash chain already, and its seal holds only under its own random name. An older copy of a whole folder, head and all, still passes.

A seam between timelines needs no entry, since the axis has it. The report remarks on each, and on each span in which `Beacon::may_be_apart` was set.

## Rows against decoders, exactly
"Missed equals all that the decoder lacked", above, counted unowed and unrecorded frames too. `expect_exact` in `lab/sim/record_test.cpp` goes frame by frame: outside the times that a row gives as unrecorded,
played must be what the decoder got, and missed and joining what it lacked and was owed. Simulated, by all records, every fifth world with its sources away:

| | rows | exact | one frame off | worse | played differs |
| --- | --- | --- | --- | --- | --- |
| seeds 1 to 200, before | 600 | 508 | 38 | 54 | 0 |
| the same, after | 600 | 577 | 22 | 1 | 0 |
| fresh seeds from 1001, before seed 1150 was mended | 900 | 862 | 25 | 13 | 0 |
| fresh seeds 2001 to 2400, before seed 2186 was mended | 1,200 | 1,147 | 40 | 13 | 0 |

`LOCKSTEP_SEEDS=FIRST-LAST build/tests/sim_test --gtest_filter='Record.Equals*:Record.Bills*'` sweeps it.

| kind of difference | worst | what was done |
| --- | --- | --- |
| A source that started in a break recorded nothing until its first frame, so the break was unrecorded time | 156 frames | It records the break |
| An edge that heard no source dated a match's start by its next tick, and a frame late | 5 frames hidden | It takes the decisions' date |
| A break that began within a second of a stall became the cause of all of it | 11 hidden | A break splits a stall |
| An edge that closed the feed in a stall left out its last second | 5 hidden, or 1 s unrecorded | It does that only while the cause is in doubt |
| A source that thawed in a break had "no input" for a second | 8 unrecorded | The record goes by the decisions |
| A source died early in a break, before it had stored that | 94 overcharged | The next leader records the break from its start |
| A loss of under 0.25 s beside a turn of the air, of a right or of the input passes for a sliver | 6 in no column (seeds 2030, 2267, 2358) | Left |
| Frames that no source numbered are counted by time | 1 in each gap | Left: they have no capture times |
| A source takes a pause of under 1.5 s for time on air, also between the frames that it reads on thawing and a match | 43 in a break (seed 1165) | Left |
| A source notes that it is on air at its next tick | 4 in no column, at a site that is down | Left |

Wrong guesses: we blamed the thaw on frames that the socket had held, and ignoring those made 8 frames 19. And a starting source's own state is no guide to a break, as it may go by an old beacon's date:
that hid 10 frames in seed 1150.

## A check on real processes
An independent check ran nine hosts and two feeds through about 30 scripted and random tournaments, and held each row to what its decoder got.

| what was false | before | after | rule |
| --- | --- | --- | --- |
| A slate passed for the match where the source's entries were lost, with an empty disk | 100% for 4 s of 28 | 14.3% | Each edge records the mark that the source signs into a slate's frames |
| The same, with the only source killed twice | 89% for 8 s of 28 | 28.6% | The same |
| In a split, one side's slate was charged to the other's sites | 57% for every frame | 100% | The same |
| A feed that gave way after three frames was counted by their pace | 4,636 missed of 4,100 | 4,098 | Numbers that were logged all through a stall are its count |
| `on-air` with no input left running sites unrecorded | up to 0.4 s | 0 | The source's record says when the break ended |
| `no_input_frames` was 0 in a span with nothing played | 16 spans had 50, and the whole 373 | equal | The pace is that of all played frames |

Not built for the slate: taking any time without a source's entry for a slate if one adjoins it. That needs no mark, but mends neither the empty disk nor the split.

Left: an edge records no stall before its first frame, so a feed that never fits its line is unrecorded, though the edge runs and is heard.
With two sources the played time was still 0.3 s too long for each change to a slate, which was not traced. A site with a host on each side of a split had 0.16 s as not owed, though it got every frame.

## The last false rows
Each was first made to fail by a script on real processes, or by a seed. Those marked * are simulated.

| what was false | before | cause | rule |
| --- | --- | --- | --- |
| A feed that never fits its line was unrecorded | 20 s | A stall was dated from the last frame, and there was none | Such an edge records its wait with the cause, and the account counts it at the source's pace |
| A restarted source owed a revoked edge | 19.8 s of 20 | It knew no key of the edge, and guessed at a newer one | Terms bear the key of planned edges too. A leader reads it from its record, and takes back the terms that it gave meanwhile |
| A change to a slate added to the time played | 0.35 s each | One source lent the other its slate's first burst, which that one signed as the match | A slate is not lent |
| A site with a host on each side of a split had time as not owed | 0.07 s | Two sources date frames differently, and the hole between two in a row was a sliver | It is played time if no number lacks, or another host played through it |
| The standby lacked a dropped feed's last entries | 177 frames | A leader that closed the feed last let the edge forget them. And an edge that had to go back for one source waited up to 8 s for each parcel | No source lets it forget a feed that is out of the plan, or any feed within 10 s. It goes back after 0.2 s |
| A thaw before a match left the break unrecorded * | 43 frames | The frames that its socket held began a time on air | They begin none in a break, where no pause of over 0.5 s is bridged |
| Short losses at a turn were in no column * | 4 to 6 frames | An edge hears late that a pause is over; one that closed in a stall's first second left it out; absences under 0.25 s were dropped | The sources date the end of a pause; every stall is told; an absence counts from 50 ms |
| Frames written by `late=` were missed | 36 of 36 | The record knew only taken and dropped | They are laid over the gaps, as a twin's frames are |
| An edge that was killed as the input stopped could be undercounted | found by reading | A gap's entry could wait 1.5 s longer than that of the pause after it | A pause is recorded after the numbers before it |

Wrong guesses: we took the slate's 0.3 s for the pause before it, which the last frame of the match was given. That is mended too, but changed nothing in the script.
Four splits with a lagging standby showed no time as not owed; it took a slate on the leader's side. Excusing a revoked edge's last 0.25 s, to go with the shorter absences, hid frames that it had played.
Terms that were taken back to 1 µs after the guess came before it, as the date drifts against feed time. The shorter absences changed a record of 0.1 by 53 ms, so records up to format 3 keep 0.25 s.

Not built: dating the time on air by the published frames. A new leader has input while it waits for a keyframe, and those frames are lost, not unmade.

## A last sweep
Simulated at `806728e5`: seeds 3001 to 3120 of the first test and 3201 to 3230 of the second, which are 450 rows. Frames played equalled the decoder's in every row, outside the times that it gives as unrecorded.
In 448 the frames missed were within what `expect_exact` allows, which is one for each gap that is counted by time and four for each absence.

Both other rows are of seed 3208, where the only source is frozen for the whole of a match. One has 428 missed, where the decoder lacked 426 and one more may have been owed. The source never saw those frames, and
numbered them once its input was back. The account spreads the numbers over the time on air, and one lands in the 70 ms between the next kick-off and its first frame. The test takes numbered gaps for exact. Left.

### The wait after a break
Seed 3208's gap had 863 numbers, one for each 40 ms from the match's first frame to the next match's first, since the encoder's stamps ran on through the break. The break's share was excused, and that of the wait after it was not.
Now a time with no input that begins where a break ends holds no missed frames. It is still billed as time with no input. The rows have 427, and the seed is a test.
That is one more than the decoder lacked. It is the place between the kick-off and the first frame, which the frozen source did not see, so no record can say that no frame was made there.
