# A right that changed while no source ran was billed for the whole outage

**Found** by an independent check of the record, 2 times of 2. 0.3.0 has it too.

**How it shows.** The only source is down for 40 s, and the relays confirm a withdrawal and a grant. The two sites never went down, and had 35.4 s and 30.6 s unrecorded.

**Cause.** Only a source put a change of rights on record, and it dated that at its return.

**Fix.** An edge records that it closes a feed for lack of a right, as it already did when it opened one. In time of which no source tells, the account goes by those entries
(`granted_unseen` and `withdrawn_unseen` in src/core/account/owed.cpp). An edge that has just started dates no grant, so its time down is not excused. Both sites now have 0.0 s.

**Cost.** One entry at each withdrawal. It is an `output_closed` with no output, which matches no output in an earlier release's account.

**Weighed and left.** To date the changes by the log. A source would have to work out each edge's rights after every entry that it had missed, and an entry's date is only a label. It was not tried.

**Left.** Only that would help where the edge is down or cut off too: `right-withdrawn-unheard-bills-site.py`. By the code, the wall's own counts do not read these entries, and are as before.

**Test.** Six of `OwedTest`, from `AWithdrawalInAnOutageCountsFromWhenTheEdgeHeardOfIt` on, and `tests/cases/record/right-changed-in-outage-bills-site.py`. Only the case runs the edge's new entry.

## A withdrawal that nobody heard, mended later

**Fix.** Each entry of terms says how old its table is, by the date of the log's last change to it. If that date lies within the sources' absence, and the edge did not hear in time,
what the terms leave out is not owed from then on (`withdrawn_unheard`). In `right-withdrawn-unheard-bills-site.py`, Oslo now has 7.1 s unrecorded.

**Cost.** No frames, and no new field: the age goes in `spoiled`, which terms did not use.

**Left.** A later change of any right in the same outage moves that date. A wrong date on the change moves it within the outage. A grant is not dated so.

**Test.** Four of `OwedTest`, from `AWithdrawalThatNobodyHeardInTimeCountsFromItsDateInTheLog` on. Only the script tests what the source records.

## A grant that nobody heard, mended last

**Fix.** The same date ends the doubt about a grant: the absence before it is not owed (`before_unheard_grant`). An edge that heard of the grant still dates it.

**Cost.** A later change of any right in the same outage excuses the site until then. No site could play in that time.

**Test.** `OwedTest.AGrantThatNobodyHeardCountsFromItsDateInTheLog`, which was an expected failure, and the two after it.
