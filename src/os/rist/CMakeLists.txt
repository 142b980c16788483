lockstep_module(rist lockstep_egress lockstep_input OpenSSL::Crypto)
