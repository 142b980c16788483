# A program of its own, so that ThreadSanitizer can run it without the other simulations.
if(BUILD_TESTING)
  lockstep_test_program(jobs jobs_test.cpp)
  target_link_libraries(jobs_test PRIVATE lockstep_sim)
endif()
