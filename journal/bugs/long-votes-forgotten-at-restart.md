# A restarted source forgot that its votes had grown long

**Found by.** The author of the provisional votes, by reading.

**How it showed.** Leases overlapped by up to 2 s, if two sources answered each other slowly out of the voters' hearing.

**Cause.** A restart waited out the term of the last call that it found.

**Fix.** A source stores that its votes are long, and until then each counts for one second. A restart within 6 s of a long vote waits 3 s. It was not tried on full processors.

**Test.** `ARestartedSourceWaitsOutATermThatHasGrownUnseen`, which was disabled.
