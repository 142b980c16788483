lockstep_module(statement lockstep_record PkgConfig::sodium)
if(BUILD_TESTING)
  target_link_libraries(statement_test PRIVATE lockstep_telemetry lockstep_egress)
endif()
