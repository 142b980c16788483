# A match that began while no source ran was not owed to a dead site

**Found by** the seeded test of the report against the decoders.

**Showed.** Without `--match`, 21 s of it were in no column.

**Cause.** The source had stopped off air, and the edge that would have told of the silence was down.

**Fix.** A source that takes the lead records, as `due`, the matches that began since the last leader's last word.

**Test.** `OwnEntriesTest.ASourceThatTakesTheLeadSaysWhichMatchesBeganWithoutOne`.
