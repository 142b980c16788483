lockstep_module(content lockstep_ts)
