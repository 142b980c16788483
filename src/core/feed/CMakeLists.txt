lockstep_module(feed lockstep_link lockstep_clock lockstep_ts PkgConfig::isal)
