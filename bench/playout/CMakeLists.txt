add_executable(bare-writers EXCLUDE_FROM_ALL bare_writers.cpp)
target_link_libraries(bare-writers PRIVATE lockstep_net)

# The linker puts the probe between the program and these two, so the program needs no code for it.
add_executable(lockstep-probed EXCLUDE_FROM_ALL probe.cpp ${PROJECT_SOURCE_DIR}/src/app/program/main.cpp)
target_link_libraries(lockstep-probed PRIVATE lockstep_app)
target_link_options(lockstep-probed PRIVATE LINKER:--wrap=ppoll LINKER:--wrap=_ZN8lockstep7Outputs5writeERKNS_7ReleaseE)
