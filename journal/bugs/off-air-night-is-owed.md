# off-air-night-is-owed

**Found** by an independent check of the record's fixes. A source that is stopped off air while a slate runs leaves the night as unrecorded time. It is older than those fixes.

**Cause.** A restarted source passes over as many numbers as the encoder's stamps have run on. The report takes a step in the numbers as proof of time on air whose record is lost.

**Fix.** A source that takes the lead off air records, as `rested`, the time since the last leader's last word to the running nodes. Numbers prove nothing there. Going by the last entry on its own
disk was considered, but an old disk would then excuse every match that it lacks.

**Test.** `OwnEntriesTest.ASourceThatTakesTheLeadOffAirSaysHowLongNobodyLed`, `AsRunTest.NumbersThatPassOverANightOffAirAreNotOwed`, and the case.

**Left.** Without matches in the plan, it needs `off-air` to be in force when the source comes back.
