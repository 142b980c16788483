find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
lockstep_module(record lockstep_account lockstep_config CLI11::CLI11 nlohmann_json::nlohmann_json)
