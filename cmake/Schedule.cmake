# How each GoogleTest test is run. The first line that matches a test holds. See Lanes.cmake.

lockstep_in_real_time(lane "UnderStalls.*" LANE --stalls)
lockstep_in_real_time(real "RealWall.*" PROCESSORS 4 COST 40)
lockstep_in_real_time(real "RigTest.*" PROCESSORS 4 COST 15)
lockstep_in_real_time(io "Twins.*" PROCESSORS 4 COST 50)
lockstep_in_real_time(io "SrtInput.HoldsAll*" COST 30)
lockstep_in_real_time(audience "Players.*" PROCESSORS 4 COST 40)
lockstep_in_real_time(wall "Wall.ReadsWellInABrowser*" COST 40)
lockstep_in_real_time(intruders "ProcessTest.Junk*" PROCESSORS 6 COST 20)
lockstep_in_real_time(intruders "ProcessTest.*" COST 15)
lockstep_in_real_time(kernel "*" COST 12)
lockstep_in_real_time(app "ApplyTest.*" COST 12)
# Its nodes have no real-time priority, and it reads why they stall.
lockstep_in_real_time(app "ProgramTest.AReloadChangesARunning*" PROCESSORS 4)
lockstep_in_real_time(app "ProgramTest.ManyFeeds*" PROCESSORS 4)
# An edge has spare threads only on more than two processors.
lockstep_in_real_time(app "BackupPlayout.*" PROCESSORS 4 COST 12)
# These only compute, and take minutes under the sanitizers.
lockstep_discover(sim "Scenarios.*:Record.*:Input.*:Room.*:Failover.*" "" COST 100)

get_property(tested GLOBAL PROPERTY lockstep_tested_modules)
foreach(module IN LISTS tested)
  get_property(folder TARGET ${module}_test PROPERTY SOURCE_DIR)
  cmake_path(RELATIVE_PATH folder BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
  if(folder MATCHES "^lab/(intruders|jobs|releases|sim|takeovers)$")
    # Whole worlds take longest.
    lockstep_discover(${module} "*" "" COST 10)
  elseif(folder MATCHES "^(src/core/.*|lab/(check|lane|schedule|virtual|world))$")
    lockstep_discover(${module} "*" "")
  else()
    lockstep_in_real_time(${module} "*")
  endif()
endforeach()

# The steady clock must excuse the machine and nothing else. So one test of each family runs twice
# more: it passes under stalls, and under the same stalls it fails for an edge that is frozen.
function(add_pair family freeze_ms breach)
  set(lane PROCESSORS 4 COST 60 LANE --stalls)
  lockstep_lane_test(pair.${family}.PassesUnderStalls ${lane} COMMAND ${ARGN})
  lockstep_lane_test(pair.${family}.FailsWithAFrozenEdge ${lane}
                     COMMAND ${PROJECT_SOURCE_DIR}/lab/lane/freeze-edges ${freeze_ms} ${ARGN})
  set_tests_properties(pair.${family}.PassesUnderStalls PROPERTIES FAIL_REGULAR_EXPRESSION "PASSED  . 0 tests")
  set_tests_properties(pair.${family}.FailsWithAFrozenEdge PROPERTIES PASS_REGULAR_EXPRESSION "${breach}")
  # Both are skipped where the test itself would be.
  set_tests_properties(pair.${family}.PassesUnderStalls pair.${family}.FailsWithAFrozenEdge PROPERTIES
                       SKIP_REGULAR_EXPRESSION "  SKIPPED |run it as root")
endfunction()

function(add_gtest_pair family module test breach)
  add_pair(${family} 60 "${breach}.* 1 FAILED TEST" $<TARGET_FILE:${module}_test> --gtest_filter=${test})
endfunction()

if(NOT CMAKE_BUILD_TYPE MATCHES Sanitized)
  add_gtest_pair(Rig real "RigTest.ASiteOf*" "woke too late")
  add_gtest_pair(Wall real "RealWall.ARegionThat*" "woke too late")
  add_gtest_pair(Nodes io "Nodes.EveryOutput*" "woke too late")
  add_gtest_pair(Twins io "Twins.*" "has_only_planned_hole")
  add_gtest_pair(Process intruders "ProcessTest.EachControl*" "woke too late")
  add_gtest_pair(Apply app "ApplyTest.AddsAFeedAndASite*" "woke too late")
  add_gtest_pair(Kernel kernel "NetworksTest.AnEdgesNat*" "woke too late")
  # A viewer gets a frame that is only late, so only a freeze for good is sure to fail a browser.
  add_pair(Browser 600000 "TimeoutError" ${PROJECT_SOURCE_DIR}/web/test/run live ${CMAKE_BINARY_DIR})
  add_pair(Script 60 "FAIL: the edges missed [1-9]"
           env PYTHONPATH=${PROJECT_SOURCE_DIR} LOCKSTEP=$<TARGET_FILE:lockstep>
           ${PROJECT_SOURCE_DIR}/tests/cases/clocks/sound-set-plays-every-frame.py)
endif()
