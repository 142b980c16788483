lockstep_module(feed lockstep_link lockstep_clock PkgConfig::isal)
