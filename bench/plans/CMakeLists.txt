add_executable(plan-bench EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(plan-bench PRIVATE lockstep_control lockstep_net)
