if(NOT BUILD_TESTING)
  return()
endif()
# It is no part of what is tested, and its keepers must be quick, so it is never sanitized.
add_executable(lane main.cpp keepers.cpp stalls.cpp)
target_include_directories(lane PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_options(lane PRIVATE -fno-sanitize=all)
target_link_options(lane PRIVATE -fno-sanitize=all)
target_link_libraries(lane PRIVATE Threads::Threads)
set_target_properties(lane PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
add_dependencies(lane lockstep_steady)

lockstep_test_program(lane steady_clock_test.cpp waits_test.cpp)
target_link_libraries(lane_test PRIVATE lockstep_net)
