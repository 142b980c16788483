lockstep_module(wall lockstep_status lockstep_viewers)
set_source_files_properties(operations.cpp PROPERTIES
                            COMPILE_DEFINITIONS LOCKSTEP_VERSION="${PROJECT_VERSION}")

# The wall is built into the program.
file(GLOB wall_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/wall/*)
lockstep_embed(wall app/wall/web_files.h web_file ${wall_files})

if(BUILD_TESTING AND NOT CMAKE_BUILD_TYPE STREQUAL Sanitized)
  lockstep_lane_test(wall.Guide PROCESSORS 6 COST 100
                     COMMAND ${PROJECT_SOURCE_DIR}/packaging/test/guide ${CMAKE_BINARY_DIR})
  foreach(story IN ITEMS match upkeep)
    lockstep_lane_test(wall.manual-${story} PROCESSORS 4 COST 120
                       COMMAND ${PROJECT_SOURCE_DIR}/packaging/test/manual ${CMAKE_BINARY_DIR} ${story})
  endforeach()
  set(in_browser ${PROJECT_SOURCE_DIR}/web/test/run)
  lockstep_lane_test(wall.live PROCESSORS 4 COST 100 COMMAND ${in_browser} live ${CMAKE_BINARY_DIR})
  foreach(name IN ITEMS orders site-page)
    lockstep_lane_test(wall.${name} COST 30 COMMAND ${in_browser} ${name} ${CMAKE_BINARY_DIR})
  endforeach()
  # These mostly simulate, and time nothing. But a browser's waits end, so they cannot be left idle.
  foreach(name IN ITEMS region sites thousand)
    lockstep_lane_test(wall.${name} COST 200 LANE --limit=900 COMMAND ${in_browser} ${name} ${CMAKE_BINARY_DIR})
  endforeach()
endif()
