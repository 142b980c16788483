# A test that uses threads, sockets or processes against a clock has the label real-time, and runs
# in a lane: on processors of its own, under the program in lab/lane. All other tests only compute.
#
# Both functions take:
#   PROCESSORS  how many it needs: 2 unless told, and 6 at most (see run_ctest in packages.sh)
#   COST        about how many seconds it takes, so that long tests start first
#   LANE        options of lane's

# Sets `launcher`, `properties` and `arg_COMMAND`.
function(lockstep_read_lane)
  cmake_parse_arguments(arg "" "PROCESSORS;COST" "LANE;COMMAND" ${ARGN})
  if(NOT arg_PROCESSORS)
    set(arg_PROCESSORS 2)
  endif()
  set(launcher ${CMAKE_BINARY_DIR}/tests/lane)
  if(NOT CMAKE_BUILD_TYPE MATCHES Sanitized)
    list(APPEND launcher --limit=300)
  endif()
  list(APPEND launcher ${arg_LANE})
  set(properties LABELS real-time PROCESSORS ${arg_PROCESSORS}
                 RESOURCE_GROUPS "${arg_PROCESSORS},processors:1" SKIP_RETURN_CODE 77)
  # A wide test that has not started before the narrow ones finds no room until all have ended.
  math(EXPR cost "1000 * (${arg_PROCESSORS} - 2) + 0${arg_COST}")
  list(APPEND properties COST ${cost})
  return(PROPAGATE launcher properties arg_COMMAND)
endfunction()

# lockstep_lane_test(NAME ... COMMAND WORD...) adds a test in real time that is a command.
function(lockstep_lane_test name)
  lockstep_read_lane(${ARGN})
  add_test(NAME ${name} COMMAND ${launcher} ${arg_COMMAND})
  set_tests_properties(${name} PROPERTIES ${properties})
endfunction()

# Adds those of a module's tests that match one of the GoogleTest patterns, and no earlier call's.
function(lockstep_discover module patterns launcher)
  set(target ${module}_test)
  get_property(taken TARGET ${target} PROPERTY lockstep_taken)
  set_property(TARGET ${target} PROPERTY lockstep_taken "${patterns}:${taken}")
  set_property(TARGET ${target} PROPERTY CROSSCOMPILING_EMULATOR ${launcher})
  get_property(folder TARGET ${target} PROPERTY BINARY_DIR)
  gtest_discover_tests(${target} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 600 TEST_PREFIX ${module}.
                       TEST_FILTER "${patterns}-${taken}" WORKING_DIRECTORY ${folder} PROPERTIES ${ARGN})
endfunction()

function(lockstep_in_real_time module patterns)
  lockstep_read_lane(${ARGN})
  lockstep_discover(${module} ${patterns} "${launcher}" ${properties})
  add_dependencies(${module}_test lane)
endfunction()
