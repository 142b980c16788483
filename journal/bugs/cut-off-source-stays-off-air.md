# A cut-off leader's time off air erased the outages of a match

**Found** by an independent check, whose report follows. `tests/cases/decisions/cut-off-source-stays-off-air.py` shows it.

A leader that is cut off while off air goes on recording "off air"; when it returns, that erases sites' outages in the match that the standby carried meanwhile.

**Promise.** docs/operations.md, unrecorded_seconds: "the site was owed the feed, but was down ... The feed is owed while a source is on air".

**Shows.** the manual's own steps (`off-air`, later `on-air` with Done) and one cut of the leader's venue, which has no input meanwhile. rome is dead for 12 s of the match. The standby's sealed report says
12.6 s unrecorded; once the cut heals and the records are exchanged, the same report says 0 missed and 0 s unrecorded, with 223 of 600 frames played. By the code it covers the whole cut, however long.

**Cause**, from reading. src/core/telemetry/account.cpp, excuses_of(): `Excuses excuses{off_air_}` takes any source's off-air spell as an excuse for all sites. Unlike no_input_,
off_air_ is not set against the time in which another source was on air (constructor). AirLog::skip_freeze stretches an off-air entry over a freeze, and SIGSTOP in place of the cut gave the same result (1 of 1).

**How often.** every time. A leader that is killed in place of the cut is harmless (the control).

**Fix.** Time off air excuses nothing while another source was on air, as a time with no input already did not.

**Test.** `AsRunTest.ACutOffLeadersTimeOffAirExcusesNothingWhileAnotherIsOnAir`.
