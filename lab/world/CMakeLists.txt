find_package(tomlplusplus REQUIRED)
lockstep_module(world lockstep_control lockstep_base tomlplusplus::tomlplusplus)
