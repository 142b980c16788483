if(NOT BUILD_TESTING)
  return()
endif()

# Whatever links this library calls later_release.cpp in the place of FieldWriter::finish.
lockstep_module(releases lockstep_base)
target_link_options(lockstep_releases INTERFACE -Wl,--wrap=_ZN8lockstep11FieldWriter6finishEj
                    -Wl,--undefined=__wrap__ZN8lockstep11FieldWriter6finishEj)
target_link_libraries(releases_test PRIVATE lockstep_sim)

add_executable(lockstep-later ${PROJECT_SOURCE_DIR}/src/app/program/main.cpp)
set_target_properties(lockstep-later PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_link_libraries(lockstep-later PRIVATE lockstep_releases lockstep_app)
add_dependencies(programs lockstep-later)
