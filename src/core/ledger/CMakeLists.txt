lockstep_module(ledger lockstep_ts PkgConfig::xxhash)
