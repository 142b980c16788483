# Neither an emulated processor nor a library ahead of its own suits AddressSanitizer.
if(NOT BUILD_TESTING OR CMAKE_BUILD_TYPE STREQUAL Sanitized)
  return()
endif()

add_library(lockstep_lesser_kernel MODULE lesser_kernel.cpp)
set_target_properties(lockstep_lesser_kernel PROPERTIES PREFIX "" OUTPUT_NAME lesser-kernel
                                             LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
add_dependencies(lockstep_lesser_kernel lockstep)

function(add_host_test name)
  lockstep_lane_test(hosts.${name} COST 10 ${ARGN})
endfunction()
set(carry COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/carry ${CMAKE_BINARY_DIR})

foreach(lack segmentation checksums ipv6)
  add_host_test(Without_${lack} ${carry} sh -c [[LD_PRELOAD=$0:$LD_PRELOAD exec env "$@"]]
                $<TARGET_FILE:lockstep_lesser_kernel> LACKS=${lack})
endforeach()

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # Each lacks one more thing: AVX-512, a kernel that enables AVX, AVX2, AVX, AES-NI, SSSE3.
  foreach(cpu Haswell Haswell,-xsave SandyBridge Westmere Nehalem qemu64)
    string(MAKE_C_IDENTIFIER ${cpu} name)
    # The emulator and the node within would each stop the clock. The test allows for any stall.
    add_host_test(On_${name} LANE --true-clock ${carry} qemu-x86_64 -cpu ${cpu})
    add_test(NAME hosts.CiphersOn_${name} COMMAND qemu-x86_64 -cpu ${cpu} $<TARGET_FILE:crypto_test>)
    add_test(NAME hosts.ParityOn_${name} COMMAND qemu-x86_64 -cpu ${cpu} $<TARGET_FILE:feed_test>
                                                 --gtest_filter=Parity*)
  endforeach()
endif()
