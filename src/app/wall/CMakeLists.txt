lockstep_module(wall lockstep_status lockstep_viewers)

# The wall is built into the program.
file(GLOB wall_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/wall/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${wall_files})
foreach(path IN LISTS wall_files)
  cmake_path(GET path FILENAME name)
  file(READ ${path} text)
  string(APPEND web_cases "  if (name == \"${name}\") return R\"wall(${text})wall\";\n")
endforeach()
configure_file(web_files.cpp.in web_files.cpp @ONLY)
target_sources(lockstep_wall PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_files.cpp)

if(BUILD_TESTING AND NOT CMAKE_BUILD_TYPE STREQUAL Sanitized)
  add_test(NAME wall.Guide COMMAND ${PROJECT_SOURCE_DIR}/packaging/test/guide ${CMAKE_BINARY_DIR})
  set_tests_properties(wall.Guide PROPERTIES SKIP_RETURN_CODE 77 RUN_SERIAL ON)
  # These take longest, and a COST starts them first.
  foreach(name IN ITEMS live region sites thousand)
    add_test(NAME wall.${name} COMMAND ${PROJECT_SOURCE_DIR}/web/test/run ${name} ${CMAKE_BINARY_DIR})
    set_tests_properties(wall.${name} PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 4 COST 100)
  endforeach()
endif()
