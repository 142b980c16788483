# A restart between matches made a waiting feed a fault

**Found by** an independent check of the record under load.

**Showed.** A waiting feed was billed as missed, and the site was red.

**Cause.** The channel was unsure whose turn it was, which the mends of the schedule ended. The site then stayed red for a minute, for the seconds of the restart itself.

**Fix.** An absence with standby on both sides is no recent loss. The report still has it as unrecorded.

**Test.** `LiveAccount.ARestartWhileTheFeedOnlyWaitsIsNoAlarm`, and the script.
