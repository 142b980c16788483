lockstep_module(feed lockstep_link lockstep_clock lockstep_ts lockstep_marks PkgConfig::isal)
