# The wall did not owe the time between a leader's death and the next one's start

**Found by** the seeded test of the report against the decoders, in seed 441.

**Showed.** For a site that was down, the wall had 1.8 s less unrecorded time than the report.

**Cause.** The leader stopped, and its last entry reached the other source only later, among the past ones, which the wall does not take. The report owes the time after a leader's last word on air
in any case, and the wall left that step out. The right that ended just then had nothing to do with it.

**Fix.** The wall takes that step too. On the way: a claim that repeated the one before it could put off the end of a right by up to 2 s in the report, and is now passed over.

**Test.** The seed, in `Record.IsTrueInTheWorldsWhereItOnceWasNot`.
