lockstep_module(net lockstep_base Threads::Threads)
