# A twin that was cut off ended the match early for every viewer behind the proxy

Found by an independent check of the fix of [match-end-cuts-late-output.md](match-end-cuts-late-output.md), which had caused it.

**Cause.** An edge ended its playlist wherever that stood. Every ended playlist was refused to a proxy that asks for whole ones, so the proxy fell back on the first twin.

**Fix.** An edge that is cut off does not end its playlist, and goes on refusing. One that has ended answers like any other.

**Test.** `ViewerServerTest.OnlyAnEdgeThatIsNotCutOffSaysThatTheFeedHasEnded`.

**Left.** A right that begins within 30 s of the last match's end still takes that match's segments from viewers.
