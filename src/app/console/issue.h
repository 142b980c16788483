#pragma once

#include "app/console/local_socket.h"

namespace lockstep {

/// Hands records to a running node, and prints how far they have spread. `records` is not empty.
void issue(const std::filesystem::path& state_dir, const std::vector<ControlRecord>& records,
           const std::string& feed = {});

/// The records of the rights in force. Tables that have crossed may take several answers.
std::vector<ControlRecord> ask_for_rights(const std::filesystem::path& state_dir);
/// The node's side of that.
Bytes rights_answer(std::span<const ControlRecord> records, const NodeCommand& request);

}  // namespace lockstep
