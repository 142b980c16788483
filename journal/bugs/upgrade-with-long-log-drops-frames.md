# An upgrade from 0.5.0 with a long log cost every site frames

Found by an independent check of a month-long tournament.

**Showed.** After 350 sales by a rights file, upgrading the source on air lost 32 frames at every site.

**Cause.** A log of 0.5.0 has to be checked in full. The new program did that after the old one had left the network.

**Fix.** It checks the stored log before it says that it is ready, and afterwards only the entries that have come since.

**Cost.** If that takes over the 10 s that a new program has to start, the upgrade is called off. `keepers --renew` shortens the log.

**Test.** `CheckedLog.*`, and the check's own script, which needs the program of 0.5.0.
