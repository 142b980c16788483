# A pause of the source put the backup encoder on air

**Found** by an independent check of sources and legs. `tests/cases/sources/pause-puts-backup-before-srt-leg.py` shows it.

**How it showed.** After a pause of 0.5 s, 26 pictures of the backup played, and then the main encoder's up to 490 ms late.

**Cause.** The backup's UDP socket was read before the SRT thread had handed anything over. So the main leg seemed to have been silent for 0.5 s.

**Fix.** `Legs` notices when it has not been run for 60 ms. That time is added to the wait for each leg that worked when it began.

**Test.** `TwoLegs.AFreezeOfTheProcessPutsNoBackupOnAir`.

**Cost.** A leg that really dies in a pause is replaced up to 300 ms later.
