lockstep_module(hls lockstep_marks lockstep_selection PkgConfig::xxhash)
