# A grant that had failed undid a later withdrawal

Found by an independent check of the fixes to rights, which had caused or left it.

**Cause and fix.** See the removals in [grant-at-a-stale-relay.md](grant-at-a-stale-relay.md).

**Test.** `CrossedTables.AGrantThatWasRepeatedElsewhereAndWithdrawnDoesNotComeBack`.

**Left.** The other way round: a withdrawal that fails beside a cut-off relay takes effect when that returns, as the command says,
even if the right was granted again meanwhile. To let the later date win would let a wrong date undo a withdrawal.
