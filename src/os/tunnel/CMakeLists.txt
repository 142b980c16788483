find_package(Boost 1.81 REQUIRED CONFIG)
lockstep_module(tunnel lockstep_http lockstep_link Boost::headers OpenSSL::SSL)
