lockstep_module(hls lockstep_marks PkgConfig::xxhash)
