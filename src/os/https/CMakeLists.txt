find_package(Boost 1.81 REQUIRED CONFIG)
lockstep_module(https lockstep_http Boost::headers OpenSSL::SSL)
