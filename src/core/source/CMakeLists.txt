lockstep_module(source lockstep_tree lockstep_ts lockstep_marks PkgConfig::xxhash)
