# A source stored the other's record again at each start

**Found by** an independent check under stress.

**Cause.** It copied the other source's present log without a look at what its own disk had.

**Fix.** It copies only once it has read its own newest entries, and stores none of those again.

**Test.** The script: 100 lines of 100 entries, after a restart and two upgrades. Also `TelemetryTest.ASourceThatRestartsWithItsDiskCopiesOnlyWhatItLacks`.

**Cost.** Catching up begins after that reading. Entries beyond the newest 32 MB may still be stored twice, and count once.
