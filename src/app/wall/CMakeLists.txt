lockstep_module(wall lockstep_status lockstep_viewers)
set_source_files_properties(operations.cpp PROPERTIES
                            COMPILE_DEFINITIONS LOCKSTEP_VERSION="${PROJECT_VERSION}")

# The wall is built into the program.
file(GLOB wall_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/wall/*)
lockstep_embed(wall app/wall/web_files.h web_file ${wall_files})

if(BUILD_TESTING AND NOT CMAKE_BUILD_TYPE STREQUAL Sanitized)
  add_test(NAME wall.Guide COMMAND ${PROJECT_SOURCE_DIR}/packaging/test/guide ${CMAKE_BINARY_DIR})
  set_tests_properties(wall.Guide PROPERTIES SKIP_RETURN_CODE 77 RUN_SERIAL ON)
  foreach(name IN ITEMS orders site-page)
    add_test(NAME wall.${name} COMMAND ${PROJECT_SOURCE_DIR}/web/test/run ${name} ${CMAKE_BINARY_DIR})
    set_tests_properties(wall.${name} PROPERTIES SKIP_RETURN_CODE 77)
  endforeach()
  # These take longest, and a COST starts them first.
  foreach(name IN ITEMS live region sites thousand)
    add_test(NAME wall.${name} COMMAND ${PROJECT_SOURCE_DIR}/web/test/run ${name} ${CMAKE_BINARY_DIR})
    set_tests_properties(wall.${name} PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 4 COST 100)
  endforeach()
endif()
