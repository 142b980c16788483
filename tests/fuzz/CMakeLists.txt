# Each NAME_fuzz.cpp defines LLVMFuzzerTestOneInput. tests/fuzz/run builds it with libFuzzer; every other
# build gives it seeded random inputs, as a test.
if(NOT BUILD_TESTING)
  return()
endif()
option(LOCKSTEP_LIBFUZZER "Link the fuzz targets with libFuzzer" OFF)

file(GLOB targets CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source IN LISTS targets)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzz)
  target_link_libraries(${name} PRIVATE lockstep_intruders lockstep_io lockstep_ts)
  if(LOCKSTEP_LIBFUZZER)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    target_sources(${name} PRIVATE seeded_main.cpp)
    add_test(NAME fuzz.${name} COMMAND ${name})
  endif()
endforeach()

add_executable(tell_lies tell_lies.cpp)
set_target_properties(tell_lies PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzz)
target_link_libraries(tell_lies PRIVATE lockstep_intruders)
