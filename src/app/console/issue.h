#pragma once

#include "app/console/local_socket.h"

namespace lockstep {

/// Hands records to a running node, and prints how far they have spread. `records` is not empty.
void issue(const std::filesystem::path& state_dir, const std::vector<ControlRecord>& records,
           const std::string& feed = {});

}  // namespace lockstep
