add_executable(collect-bench EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(collect-bench PRIVATE lockstep_status)
