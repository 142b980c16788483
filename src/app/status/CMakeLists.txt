find_package(Boost 1.81 REQUIRED CONFIG)
lockstep_module(status lockstep_record lockstep_telemetry lockstep_http Boost::headers)
set_source_files_properties(metrics.cpp PROPERTIES
                            COMPILE_DEFINITIONS LOCKSTEP_VERSION="${PROJECT_VERSION}")
