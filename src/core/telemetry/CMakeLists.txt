lockstep_module(telemetry lockstep_account lockstep_host)
if(BUILD_TESTING)
  target_link_libraries(telemetry_test PRIVATE lockstep_egress)
endif()
