lockstep_module(hls lockstep_base lockstep_ts)
