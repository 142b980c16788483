lockstep_module(statement lockstep_record PkgConfig::sodium)
