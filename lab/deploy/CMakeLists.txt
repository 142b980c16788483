find_package(tomlplusplus REQUIRED)
lockstep_module(deploy lockstep_world lockstep_plan tomlplusplus::tomlplusplus)
