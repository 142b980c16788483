lockstep_module(io lockstep_egress lockstep_net OpenSSL::Crypto PkgConfig::rist PkgConfig::srt Threads::Threads)
if(BUILD_TESTING)
  target_link_libraries(io_test PRIVATE lockstep_excuses)
  add_dependencies(io_test lockstep)
endif()

# Under the sanitizers GCC 12 warns wrongly inside <regex>.
set_source_files_properties(stream_url.cpp PROPERTIES
                            COMPILE_OPTIONS $<$<CONFIG:Sanitized>:-Wno-maybe-uninitialized>)
