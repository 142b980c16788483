lockstep_module(api lockstep_console lockstep_status lockstep_https)
set_source_files_properties(description.cpp PROPERTIES
                            COMPILE_DEFINITIONS LOCKSTEP_VERSION="${PROJECT_VERSION}")
file(GLOB site_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/site/*)
lockstep_embed(api app/api/built_in.h built_in_file ${site_files}
               ${PROJECT_SOURCE_DIR}/web/wall/dom.js ${CMAKE_CURRENT_SOURCE_DIR}/schemas.json)
if(BUILD_TESTING)
  target_link_libraries(api_test PRIVATE lockstep_deploy)
endif()
