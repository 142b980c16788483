lockstep_module(host lockstep_node)
