lockstep_module(viewers lockstep_crypto lockstep_hls lockstep_http lockstep_selection)

# The watch page is built into the program, with hls.js if `npm ci --prefix web` has fetched it.
file(GLOB watch_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/watch/*
     ${PROJECT_SOURCE_DIR}/web/node_modules/hls.js/dist/hls.min.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${watch_files})
foreach(path IN LISTS watch_files)
  cmake_path(GET path FILENAME name)
  string(REGEX REPLACE "\\.(min|html)" "" name ${name})
  file(READ ${path} text)
  string(APPEND watch_entries "      {\"${name}\", R\"watch(${text})watch\"},\n")
endforeach()
configure_file(watch_files.cpp.in watch_files.cpp @ONLY)
target_sources(lockstep_viewers PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/watch_files.cpp)

if(BUILD_TESTING AND NOT CMAKE_BUILD_TYPE MATCHES Sanitized)
  set(in_browser ${PROJECT_SOURCE_DIR}/web/test/run)
  lockstep_lane_test(viewers.Screens PROCESSORS 4 COST 100 COMMAND ${in_browser} screens ${CMAKE_BINARY_DIR})
  lockstep_lane_test(viewers.Codecs PROCESSORS 4 COST 100 COMMAND ${in_browser} codecs ${CMAKE_BINARY_DIR})
  lockstep_lane_test(viewers.RecoveryPoints COST 30 COMMAND ${in_browser} recovery-points ${CMAKE_BINARY_DIR})
endif()
