# A renamed match forgot its end, and was billed twice

Found by an independent check of rights.

**Showed.** An ended match was on again for good. An extended one was billed under both names: 160 and 100 frames, of 160.

**Cause.** Ends and grants were kept by name, while the record knows a match by its kick-off.

**Fix.** A match that keeps its kick-off and feeds is the same one. `apply` carries its end, breaks, grants and withdrawals, and a server refuses a rights file that would lose the end. A corrected kick-off keeps the end too.

**Test.** `rights/renamed-match-is-on-again-after-end`, `rights/renamed-match-with-extra-time-is-billed-twice` and `RandomTournaments`.
