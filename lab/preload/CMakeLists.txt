# These are loaded ahead of a sanitizer's runtime, and into programs that have none, so they are
# never sanitized.
function(add_preload target source file)
  add_library(${target} MODULE ${source})
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_options(${target} PRIVATE -fno-sanitize=all -fno-exceptions -U_GLIBCXX_ASSERTIONS)
  target_link_options(${target} PRIVATE -fno-sanitize=all LINKER:--as-needed)
  set_target_properties(${target} PROPERTIES PREFIX "" OUTPUT_NAME ${file}
                                             LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
endfunction()

add_preload(lockstep_preload skewed.cpp lockstep-lab-clocks)
if(BUILD_TESTING)
  add_preload(lockstep_steady steady.cpp tests/steady-clock)
  # For its tail call.
  target_compile_options(lockstep_steady PRIVATE -O2)
endif()
