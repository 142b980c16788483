# "Done" was said before the write

Found by an independent check of the operator's tools.

**Showed.** A kill just after it lost 10 of 10 bans, and a full disk a revocation (`done-on-a-full-disk`). Beside a cut-off relay
it was said with no neighbour's word.

**Cause.** The node answered as soon as it had the record in memory, and the command printed that at once.

**Fix.** The command asks how far its records have come, and says Done once they are stored, still in force, and known to a
source. Otherwise it fails, and says which is missing.

**Tests.** `Issue`, `StateFile`, `OrdersTest.AnOrderIsNotDoneWhileOnlyNodesThatAreCutOffHaveIt`.

**Cost.** Done comes after the wait for the neighbours, up to 5 s if one has just died. Beside a relay while no source runs, the
command fails, though the record is kept and passed on.
