# A monitor's polls slowed commands until they failed

**Found by** an independent check of the log of decisions.

**How it showed.** With `keepers` asked at a relay between commands, the first five took 0.9 s each, the last five 5 s, and about the 25th failed.

**Cause.** Each poll raises the ballot, so each command loses its first round. The back-off grew with all rounds ever lost, since a server's own commit never reset the count.

**Fix.** Losses are counted for each job, and the first costs no wait.

**Tests.** The script of this name (60 commands, the first and last five at 0.5 s each), and the end of `RandomRequests`.
