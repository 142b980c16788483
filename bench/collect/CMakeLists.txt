add_executable(collect-bench EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(collect-bench PRIVATE lockstep_status)

add_executable(make-record EXCLUDE_FROM_ALL make_record.cpp)
target_link_libraries(make-record PRIVATE lockstep_record)
