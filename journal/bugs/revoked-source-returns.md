# A source that was off while it was revoked fed an edge with an empty disk

Found by reading. The edge could reach no other server, and played 1.4 MB in 20 s.

**Cause.** A node heard of its own revocation only over a link that was about to end. One that was away was merely refused, by a packet that proves nothing.

**Fix.** Whoever refuses a revoked key sends it the signed revocation, whichever side has called. The source then feeds nobody, and passes the record on.

**Tests.** `ControlTest.ASourceThatWasAwayLearnsOfItsRevocationFromWhoeverRefusesIt`, `ControlTest.ANoticeBringsNothingButWhatTheAdmittingKeySaysOfThisNode`, `tests/cases/decisions/revoked-source-returns.py`.

**Cost.** One more type of packet. **Left.** If neither the source nor the edge can reach any node that knows, or the source is a thief's own program, the edge cannot know.
