lockstep_module(log lockstep_crypto)
