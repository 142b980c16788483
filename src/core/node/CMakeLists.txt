lockstep_module(node lockstep_fanout lockstep_pull lockstep_source)
if(BUILD_TESTING)
  target_link_libraries(node_test PRIVATE lockstep_host)
endif()
