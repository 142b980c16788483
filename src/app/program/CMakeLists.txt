find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
lockstep_module(app lockstep_api lockstep_apply lockstep_channel lockstep_config lockstep_console lockstep_doctor lockstep_fleet lockstep_node lockstep_wall
                lockstep_plan lockstep_statement lockstep_upgrade CLI11::CLI11 nlohmann_json::nlohmann_json)
target_compile_definitions(lockstep_app PUBLIC LOCKSTEP_VERSION="${PROJECT_VERSION}")

add_executable(lockstep main.cpp)
target_link_libraries(lockstep PRIVATE lockstep_app)
# The sanitizers bring allocators of their own.
if(NOT CMAKE_BUILD_TYPE MATCHES Sanitized)
  target_link_libraries(lockstep PRIVATE mimalloc)
  target_compile_definitions(lockstep PRIVATE LOCKSTEP_MIMALLOC)
endif()
# So that a stuck node can name its functions, though the package is stripped.
set_target_properties(lockstep PROPERTIES ENABLE_EXPORTS ON)
add_dependencies(programs lockstep)

if(BUILD_TESTING)
  target_link_libraries(app_test PRIVATE lockstep_real)
  add_dependencies(app_test lockstep)
endif()
