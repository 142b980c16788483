lockstep_module(cost lockstep_real lockstep_virtual)
add_executable(bench-cost main.cpp)
target_link_libraries(bench-cost PRIVATE lockstep_cost)
target_compile_definitions(bench-cost PRIVATE COST_SCENARIO="${PROJECT_SOURCE_DIR}/scenarios/storm.toml")

add_executable(srt-gateway gateway/main.cpp)
target_link_libraries(srt-gateway PRIVATE lockstep_io)
add_dependencies(bench-cost programs srt-gateway)
