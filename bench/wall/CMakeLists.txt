add_executable(wall-bench EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(wall-bench PRIVATE lockstep_wall)
