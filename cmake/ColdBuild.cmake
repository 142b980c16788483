# Two ways to shorten a build that starts from nothing. On ten sanitized files, the first takes
# 74 s down to 58 s, and the second that to 32 s. They are off by default, since they hide a missing
# #include, defeat ccache, and slow a small rebuild. Turn them on for a whole build with no cache,
# as the sanitized presets do. See journal/steady-clock.md.
option(LOCKSTEP_PRECOMPILE "Compile the common outside headers once" OFF)
option(LOCKSTEP_UNITY "Compile several of a folder's files as one" OFF)

# lockstep_build_cold(TARGET code|tests)
function(lockstep_build_cold target kind)
  if(LOCKSTEP_PRECOMPILE)
    target_link_libraries(${target} PRIVATE fmt::fmt)
    target_precompile_headers(${target} REUSE_FROM precompiled_${kind})
  endif()
  if(LOCKSTEP_UNITY)
    set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  endif()
endfunction()

# Call it once every folder has been added. Any edit may change the groups.
function(lockstep_group_files)
  file(GLOB_RECURSE read src/*.cpp src/*.h lab/*.cpp lab/*.h bench/*.cpp bench/*.h)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${read} cmake/unity-groups)
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/cmake/unity-groups OUTPUT_VARIABLE commands
                  COMMAND_ERROR_IS_FATAL ANY)
  cmake_language(EVAL CODE "${commands}")
endfunction()

function(lockstep_precompile kind library)
  set(headers algorithm array chrono deque filesystem fstream functional map memory mutex optional random
              ranges set span sstream string thread unordered_map variant vector
              fmt/format.h nlohmann/json.hpp tl/expected.hpp ${ARGN})
  list(TRANSFORM headers REPLACE ".+" "<\\0>")
  file(CONFIGURE OUTPUT precompiled_${kind}.cpp CONTENT "")
  add_library(precompiled_${kind} OBJECT ${CMAKE_BINARY_DIR}/precompiled_${kind}.cpp)
  target_link_libraries(precompiled_${kind} PRIVATE fmt::fmt ${library})
  target_precompile_headers(precompiled_${kind} PRIVATE ${headers})
endfunction()

if(LOCKSTEP_PRECOMPILE)
  lockstep_precompile(code "")
  lockstep_precompile(tests GTest::gmock gmock/gmock.h)
endif()
