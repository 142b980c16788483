lockstep_module(input lockstep_ts)
