lockstep_module(console lockstep_host lockstep_keys lockstep_config lockstep_plan Threads::Threads)
if(BUILD_TESTING)
  target_link_libraries(console_test PRIVATE lockstep_deploy)
endif()
