find_package(Boost 1.81 REQUIRED CONFIG)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
lockstep_module(ops lockstep_telemetry lockstep_host lockstep_config lockstep_viewers Boost::headers
                CLI11::CLI11 nlohmann_json::nlohmann_json)
set_source_files_properties(metrics.cpp PROPERTIES
                            COMPILE_DEFINITIONS LOCKSTEP_VERSION="${PROJECT_VERSION}")

# The wall is built into the program.
file(GLOB wall_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/wall/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${wall_files})
foreach(path IN LISTS wall_files)
  cmake_path(GET path FILENAME name)
  file(READ ${path} text)
  string(APPEND web_cases "  if (name == \"${name}\") return R\"wall(${text})wall\";\n")
endforeach()
configure_file(web_files.cpp.in web_files.cpp @ONLY)
target_sources(lockstep_ops PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_files.cpp)

if(BUILD_TESTING AND NOT CMAKE_BUILD_TYPE STREQUAL Sanitized)
  add_test(NAME ops.Guide COMMAND ${PROJECT_SOURCE_DIR}/packaging/test/guide ${CMAKE_BINARY_DIR})
  set_tests_properties(ops.Guide PROPERTIES SKIP_RETURN_CODE 77 RUN_SERIAL ON)
  # These take longest, and a COST starts them first.
  foreach(name IN ITEMS live region sites thousand)
    add_test(NAME wall.${name} COMMAND ${PROJECT_SOURCE_DIR}/web/test/run ${name} ${CMAKE_BINARY_DIR})
    set_tests_properties(wall.${name} PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 4 COST 100)
  endforeach()
endif()
