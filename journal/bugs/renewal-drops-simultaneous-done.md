# A renewal dropped what was confirmed beside it

**Found by** an independent check of the log of decisions.

**How it showed.** 3 of 9 withdrawals that said `Done` beside `keepers --renew` were undone, with no alarm.

**Cause.** The new generation was made from an earlier survey, and the server took it whatever its head was by then.

**Fix.** A renewal names its head, and stands in the old keepers' vote on what follows that head. Only if they cannot vote does the living command ask again, without them.
A change whose head vanishes during its vote is now unknown and not overtaken, since it may be part of the new generation. See [requests-and-their-callers](../requests-and-their-callers.md).

**Tests.** The script of this name, `LogClientTest.ARenewal*` and `RandomRequests`.

**Cost.** With the keepers lost, `keepers --renew` first waits out the vote's 9 s. So it does while most keepers run an earlier release, which does not vote on renewals.
