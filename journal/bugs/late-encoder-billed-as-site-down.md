# A late encoder was billed as a site's absence

**Found by** an independent check of the operator's tools.

**Showed.** The encoder came 15 s into a match. A site with the match's right had those as unrecorded, and one with the feed's as no input.

**Cause.** An edge counted stalls from its last frame, and one that has just opened the feed has none.

**Fix.** It records such a time as `waiting`. That counts as a time with no input only where the feed was owed, or every edge that is started before
the encoder would have a gap.

**Test.** `OwnEntriesTest.AnEdgeThatHasYetToPlaySaysHowLongThereWasNoInput`,
`AsRunTest.AnEdgesWaitForItsFirstFrameIsATimeWithNoInputWhereTheFeedWasOwed`.
