# withdrawal-takes-other-match

**Found** by an independent check of the rights' fixes, which caused it. A withdrawal of one match and a grant of another, given at once, both say Done, and the site stays dark.

**Cause.** A removal's subject leaves out the period, so it beats every crossing grant of that feed. It was made so to stop a failed grant from undoing a withdrawal, which was a leak, and worse.

**Fix.** A removal has a period, and beats only grants that share some of it. The period of what was taken out would not do: `withdraw FEED` means all
time, though it may find only one match. So a command passes what it names to the signing. A match's removal leaves out the seconds that its
neighbours' rights overlap. After its confirmation a command reads the rights again, and fails if a crossing change has overruled it; a grant beside a node that was
behind used to say Done even then.

Two more leaks of this kind were found by reading. A failed grant undid a withdrawal if it named `'*'` or the edge's site, and so did any crossing grant once 250 later removals
had pushed the withdrawal off the list. A full list now begins with a removal of anything.

**Tests.** `tests/cases/decisions/withdrawal-takes-other-match.py`, and in `CrossedTables`: `AWithdrawalOfAMatchLeavesTheNextButOneOfTheFeedDoesNot`,
`AFailedGrantUndoesAWithdrawalByNoOtherName`, `AWithdrawalThatTheListHasForgottenStillBeatsAGrantThatCrossedIt`, `ACommandThatAnotherHasOverruledHasNotTakenEffect`.

**Cost.** A removal takes 18 bytes, or 34 with a period, where it took 16. A grant for longer than the withdrawn match still falls whole, and so does any grant that
has crossed with over 250 removals.


The last of those costs was too high; see [large-apply-drops-grant.md](large-apply-drops-grant.md), which also renames that test.

`RandomOperators` then lost a confirmed grant in 2 of 4,080 simulated seeds. In one, a plan had lengthened a right, and the shorter statement that it replaced counted as a withdrawal. It no longer does:
`CrossedTables.APlanThatLengthensARightWithdrawsNothing`.

The other seed, 131001, was traced later: [grant-at-an-old-disk-falls-later.md](grant-at-an-old-disk-falls-later.md). It has a failed withdrawal, a grant, a plan and two empty disks, and leaves the site dark.
