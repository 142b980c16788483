# Replacing the only source made numbers fall

- **Found by** an independent check of the operator's tools: after frame 900, edges played on from frame 0.
- **Cause.** The old source is revoked, so the new one refused its record and started afresh.
- **Fix.** With no other record, a source goes on from a revoked one's, on a timeline of its own, if its figures leave room. A thief's record can then move
  numbers forward at a fresh start, and no more. The same holds for a source's own record under a revoked key.
- **Test.** `ReplacedSource.TheNewOneGoesOnAboveTheOldOnesNumbers`.
