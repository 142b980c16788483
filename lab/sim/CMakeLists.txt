lockstep_module(sim lockstep_check lockstep_input lockstep_net lockstep_wall lockstep_virtual Threads::Threads)
if(BUILD_TESTING)
  target_link_libraries(sim_test PRIVATE lockstep_statement)
endif()
