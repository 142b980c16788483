find_package(Boost 1.81 REQUIRED CONFIG)
find_package(ZLIB REQUIRED)
lockstep_module(http lockstep_net Threads::Threads Boost::headers ZLIB::ZLIB PkgConfig::sodium)
