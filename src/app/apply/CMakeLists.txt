find_package(nlohmann_json REQUIRED)
lockstep_module(apply lockstep_plan nlohmann_json::nlohmann_json)
