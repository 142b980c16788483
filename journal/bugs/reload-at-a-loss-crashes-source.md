# A reload beside a small loss crashed the source

**Found** by an independent check of sources and legs. `tests/cases/sources/reload-at-a-loss-crashes-source.py` shows it.

**How it showed.** Two tied legs. A reload replaced the one on air by a new first leg, and just then the other lost 70 ms. The source ended with SIGSEGV, at the first or second try.

**Cause.** Closing the leg on air left `LegChooser::on_air_` null until the next datagram went on. If that datagram followed a hole, the chooser first asked whether an earlier leg
could fill it, and that question read the leg on air.

**Fix.** The question takes the leg that is playing as a reference, so it cannot be asked about none. When the leg on air has been closed, that is the tied leg whose datagram is at hand.
Every other use of the pointer only compares it or tests it first.

**Test.** `TwoLegs.AReloadThatClosesTheLegOnAirCostsOnlyWhatTheOtherLosesThen` crashes without the fix.

**Cost.** None.

**What failed.** Random reloads in `RandomLegs` did not meet it in 500 worlds, though they were drawn mostly at losses. It takes three legs in one state.
