lockstep_module(tree lockstep_feed)
