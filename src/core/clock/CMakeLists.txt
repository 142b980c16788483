lockstep_module(clock lockstep_link fmt::fmt)
