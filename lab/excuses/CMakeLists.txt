if(NOT BUILD_TESTING)
  return()
endif()
lockstep_module(excuses lockstep_real)
add_dependencies(lockstep_excuses programs)

add_executable(judge-gaps main.cpp)
target_link_libraries(judge-gaps PRIVATE lockstep_excuses)
set_target_properties(judge-gaps PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
