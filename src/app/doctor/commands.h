#pragma once

#include <string>

namespace lockstep {

/// Prints its findings on the node with that file. Throws CLI::RuntimeError if any is a fault.
void run_doctor(const std::string& file);

}  // namespace lockstep
