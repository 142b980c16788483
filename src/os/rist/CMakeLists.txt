lockstep_module(rist lockstep_input OpenSSL::Crypto)
