find_package(CLI11 REQUIRED)
add_executable(bench-emulator main.cpp)
target_link_libraries(bench-emulator PRIVATE lockstep_real CLI11::CLI11)
