# A source that was down at kick-off cost a site with the match's right nothing

**Found by** an independent check of the record's fixes.

**Showed.** 18 s of the match were in no column.

**Cause.** The source's last word was that the site had no right, and it said otherwise only on its return.

**Fix.** The time without a source just before such a claim excuses nobody.

**Test.** `AsRunTest.ARightThatBeganWhileNoSourceRanExcusesNoneOfTheMatch`.

**Left.** If no source runs at any time during the right, the site is still owed nothing.

**Later.** The script failed again, with 5.0 s in `joining_seconds`: the right begins before the match, and the 10 s that an edge has to join ran on while there was no source to join.
Time in a match that began with no source is now never time to join. `AsRunTest.NoEdgeIsJoiningInAMatchThatHasNoSource` shows it.
