# The start of a match without its encoder was in no column

**Found by** an independent check of the operator's tools.

**Showed.** 12 s of a match of 25 s were neither played, missed nor unrecorded.

**Cause.** A source records nothing before its first frame, and an edge nothing before it plays.

**Fix.** All of a `--match` is owed, so the time is unrecorded. The report does not give its cause.

**Test.** `AsRunTest.AllOfAMatchIsOwedThoughNoSourceTellsOfIt`.
