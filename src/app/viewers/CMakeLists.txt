lockstep_module(viewers lockstep_crypto lockstep_hls lockstep_http)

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
  add_test(NAME viewers.Screens COMMAND ${PROJECT_SOURCE_DIR}/web/test/run screens ${CMAKE_BINARY_DIR})
  add_test(NAME viewers.Codecs COMMAND ${PROJECT_SOURCE_DIR}/web/test/run codecs ${CMAKE_BINARY_DIR})
  add_test(NAME viewers.RecoveryPoints COMMAND ${PROJECT_SOURCE_DIR}/web/test/run recovery-points ${CMAKE_BINARY_DIR})
  set_tests_properties(viewers.RecoveryPoints PROPERTIES SKIP_RETURN_CODE 77)
  set_tests_properties(viewers.Screens viewers.Codecs PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 4 COST 100)
endif()
