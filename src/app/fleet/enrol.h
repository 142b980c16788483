#pragma once

#include <filesystem>
#include <string>

namespace lockstep {

/// `lockstep enrol`. With no `folder` it takes the package's, or else the working one. Throws
/// std::runtime_error, and may then be run again.
void enrol(const std::string& server, const std::string& code, std::filesystem::path folder);

}  // namespace lockstep
