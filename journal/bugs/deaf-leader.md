# A deaf or thin leader kept the lead

Found by independent checks of the core: a leader that could not hear darkened every site, and one with a thin line (`thin-source-line`) cost 9% of all frames.
Mended by [spares](../either-source.md). `Spares.ALeaderThatOnlyTricklesCostsNoFrame` and `Spares.TheyBearTheLeadersNamesAndNumbersAndNeedNoTakeover` hold it.
