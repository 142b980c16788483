lockstep_module(fanout lockstep_tree)
