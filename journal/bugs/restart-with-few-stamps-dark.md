# One restart of the only source darkened every site for 10 s

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/restart-with-few-stamps-dark.py` shows it.

**How it showed.** With an encoder that stamps one picture in five, most restarts did it. So did a restart just after the encoder's start.

**Cause.** A ledger's first entry has a hole of 10 s before it. If that entry had no stamp, any picture might lie in the hole, so the source waited it out.

**Fix.** Such an entry takes its place from the next one that has a stamp. If a restart may hide between the two, only pictures that follow that stamp by under 11 s are let by.
After an outage longer than the latency, the ledger has only the beacon's landmark. That now takes a rough stamp from the beacon.

**Test.** `Darkness.EndsSoonAfterARestartOfTheOnlySource`.

**Cost.** By a rough stamp, the source passes over the 500 ms after the landmark, which such an outage has taken anyway.
