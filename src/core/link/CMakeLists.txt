lockstep_module(link lockstep_crypto)
