# A source's outage at the end of a match vanished from the report

**Found by** an independent check of the operator's tools.

**Showed.** The only source was killed 20 s before a match ended. A site with the match's right lacked 601 frames, and had 0 missed and 0 s
unrecorded.

**Cause.** The edge's entries had nowhere to go before its right ended, and time of which no source tells was owed to nobody.

**Fix.** Time on air that a source did not call to an end goes on until a source leads that timeline again, and all of a `--match` is owed.
What is not known of it is unrecorded, with a remark to name the edges' own records, which hold it.

**Test.** `AsRunTest.TheTimeInWhichASourceThatWasOnAirIsDownIsOwed`, `AllOfAMatchIsOwedThoughNoSourceTellsOfIt`.

**Left at first.** An edge whose right had ended did not hand in later what the source missed; see `match-end-drops-record.md`.
