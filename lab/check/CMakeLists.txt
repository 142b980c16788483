find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
lockstep_module(check lockstep_world lockstep_egress lockstep_hls CLI11::CLI11
                nlohmann_json::nlohmann_json PkgConfig::xxhash)
