lockstep_module(ts lockstep_base PkgConfig::xxhash)
