# Makes the GoogleTest program NAME_test. Schedule.cmake says how its tests are run.
function(lockstep_test_program name)
  add_executable(${name}_test ${ARGN})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock_main)
  target_compile_definitions(${name}_test PRIVATE LOCKSTEP_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                                                  LOCKSTEP_BINARY_DIR="${CMAKE_BINARY_DIR}")
  lockstep_build_cold(${name}_test tests)
  set_property(GLOBAL APPEND PROPERTY lockstep_tested_modules ${name})
endfunction()

# Makes the current folder the library lockstep_NAME, linked against the further arguments.
# Its *_test.cpp files become the program NAME_test; main.cpp is left to the caller.
function(lockstep_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cpp$")
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")

  add_library(lockstep_${name} STATIC ${sources})
  target_include_directories(lockstep_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(lockstep_${name} PUBLIC ${ARGN})
  lockstep_build_cold(lockstep_${name} code)

  if(BUILD_TESTING AND tests)
    lockstep_test_program(${name} ${tests})
    target_link_libraries(${name}_test PRIVATE lockstep_${name})
  endif()
endfunction()

# Builds the text files in the further arguments into lockstep_NAME. The function, which the header
# declares, finds each by its name.
function(lockstep_embed name header function)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  foreach(path IN LISTS ARGN)
    cmake_path(GET path FILENAME file)
    file(READ ${path} text)
    string(APPEND cases "  if (name == \"${file}\") return R\"text(${text})text\";\n")
  endforeach()
  configure_file(${PROJECT_SOURCE_DIR}/cmake/embedded.cpp.in embedded.cpp @ONLY)
  target_sources(lockstep_${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded.cpp)
endfunction()
