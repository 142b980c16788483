# A grant that had failed undid a later withdrawal

Found by an independent check of the fixes to rights, which had caused or left it.

**Cause and fix.** See the removals in [grant-at-a-stale-relay.md](grant-at-a-stale-relay.md).

**Test.** `CrossedTables.AGrantThatWasRepeatedElsewhereAndWithdrawnDoesNotComeBack`.

**Left at first.** The other way round: a withdrawal that fails beside a cut-off relay takes effect when that returns, as the command says,
even if the right was granted again meanwhile. To let the later date win would let a wrong date undo a withdrawal.

**Fix of that.** What tells the two apart is not the date, but which was confirmed. A command that no source confirms signs one more table, which says the same and lists the first
as unconfirmed. Its removals then yield to a confirmed grant that crosses them. A grant states its right anew even if it is there already, so that it counts as one.

**Weighed and left.** To refuse, or take back, a withdrawal that no source hears would leave no way to withdraw while the sources are off.

**Tests.** `CrossedTables.OfAGrantAndAWithdrawalTheGrantWinsOnlyIfItAloneWasConfirmed`, and the case with `regrant`.

**Left.** A command that is killed while it waits counts as confirmed, and so does a file. If both sides of a split have a source, and both say Done, the withdrawal wins.
The killed command was mended later: [killed-command-counts-as-confirmed.md](killed-command-counts-as-confirmed.md).
