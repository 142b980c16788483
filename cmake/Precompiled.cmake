# Off by default, since it hides a missing #include and defeats ccache. It saves a cold build about a
# third of its time, so the presets that .ci/run uses turn it on. See journal/steady-clock.md.
option(LOCKSTEP_PRECOMPILE "Compile the common outside headers once" OFF)

# lockstep_use_precompiled(TARGET code|tests)
function(lockstep_use_precompiled target kind)
  if(LOCKSTEP_PRECOMPILE)
    target_link_libraries(${target} PRIVATE fmt::fmt)
    target_precompile_headers(${target} REUSE_FROM precompiled_${kind})
  endif()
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
