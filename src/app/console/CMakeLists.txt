lockstep_module(console lockstep_control lockstep_keys lockstep_config lockstep_node Threads::Threads)
if(BUILD_TESTING)
  target_link_libraries(console_test PRIVATE lockstep_deploy)
endif()
