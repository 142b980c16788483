lockstep_module(node lockstep_source)
