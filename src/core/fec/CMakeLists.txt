lockstep_module(fec lockstep_input)
