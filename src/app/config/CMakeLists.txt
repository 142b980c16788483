find_package(tomlplusplus REQUIRED)
lockstep_module(config lockstep_io lockstep_keys lockstep_net lockstep_tunnel lockstep_viewers tomlplusplus::tomlplusplus
                cctz)
if(BUILD_TESTING)
  target_link_libraries(config_test PRIVATE lockstep_deploy)
endif()
