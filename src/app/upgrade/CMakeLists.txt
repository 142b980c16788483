pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
lockstep_module(upgrade lockstep_net PkgConfig::systemd Threads::Threads)
