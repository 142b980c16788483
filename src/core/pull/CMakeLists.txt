lockstep_module(pull lockstep_tree)
