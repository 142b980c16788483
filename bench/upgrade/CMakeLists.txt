add_executable(bench-upgrade main.cpp)
target_link_libraries(bench-upgrade PRIVATE lockstep_real)
add_dependencies(bench-upgrade programs)
