# A plan's rights were dropped in silence

Found by an independent check of the operator's tools.

**Showed.** The plan's folder came back from a copy, or a grant had been given beside a fast clock. Every reload succeeded, and
the rights stayed.

**Cause.** A file's table with an earlier date was taken for one that the rights in force had been made from.

**Fix.** That goes by lineage now, and each table says which run of the plan it stems from. A reload fails, and lists the
differences, if the file's table is unknown to the set or comes from an earlier run. `apply --force` goes back.

**Tests.** `PlanTest.TheRightsOfAFolderFromACopyAreKnownToBeOvertaken`,
`RightsChange.APlanIsUnforeseenAlsoAfterAGrantWithAFastDate`.

**Cost.** The reload of a server that was not given the plan's latest rights now fails too, though it takes up the rest.
