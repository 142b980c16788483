lockstep_module(base fmt::fmt)
