cmake_minimum_required(VERSION 3.25)
project(lockstep VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)

# The build types Sanitized and ThreadSanitized.
set(sanitizers "-fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer")
if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  # Simulations run in three fifths of the time that they take with GCC, under the same checks.
  # Clang warns of what libstdc++ 12 calls, and the release build looks for warnings.
  string(APPEND sanitizers " -O2 -w -fno-sanitize=float-cast-overflow,function"
                           " -fsanitize-address-use-after-return=never")
else()
  # The instrumentation makes GCC see uninitialized values where there are none, as in <regex>. The
  # release build still looks for them.
  string(APPEND sanitizers " -O1 -Wno-maybe-uninitialized")
endif()
set(CMAKE_CXX_FLAGS_SANITIZED "-g1 -D_GLIBCXX_ASSERTIONS ${sanitizers}")
set(CMAKE_CXX_FLAGS_THREADSANITIZED "-O1 -g1 -Wno-tsan -fsanitize=thread")

# With this a random test stops at a bug's cause (core/base/invariant.h). It is off by default since
# it costs time, and stops a node that might have played on. Turn it on to run many random worlds
# without the sanitizers' cost. The Sanitized build always has it. See journal/invariants.md.
option(LOCKSTEP_CHECK_INVARIANTS "Evaluate every ENSURE_IN_TESTS" OFF)
if(LOCKSTEP_CHECK_INVARIANTS OR CMAKE_BUILD_TYPE STREQUAL Sanitized)
  add_compile_definitions(LOCKSTEP_CHECK_INVARIANTS)
endif()

include(CTest)
include(cmake/Libraries.cmake)
include(cmake/ColdBuild.cmake)
include(cmake/Module.cmake)
include(cmake/Lanes.cmake)

# What ./run build makes. A folder adds its program with add_dependencies(programs NAME).
add_custom_target(programs)

file(GLOB modules CONFIGURE_DEPENDS src/*/*/CMakeLists.txt lab/*/CMakeLists.txt
                                     bench/*/CMakeLists.txt tests/fuzz/CMakeLists.txt)
foreach(module IN LISTS modules)
  cmake_path(GET module PARENT_PATH folder)
  file(GLOB tests ${folder}/*_test.cpp)
  # Sanitizers see only what a test runs.
  if(CMAKE_BUILD_TYPE MATCHES Sanitized AND folder MATCHES "/bench/[^/]+$" AND NOT tests)
    add_subdirectory(${folder} EXCLUDE_FROM_ALL)
  else()
    add_subdirectory(${folder})
  endif()
endforeach()

if(LOCKSTEP_UNITY)
  lockstep_group_files()
endif()
if(BUILD_TESTING)
  include(cmake/Schedule.cmake)
endif()
