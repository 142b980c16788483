#pragma once

#include "app/console/local_socket.h"

namespace lockstep {

/// What became of records that a running node was given.
struct Outcome {
  std::string subject;
  std::string remark;
  Progress progress;

  /// Prints how far they have spread. Throws std::runtime_error unless all is done.
  void tell() const;
};

/// Hands records to a running node, and waits for them to take effect. `records` is not empty.
Outcome hand_in(const std::filesystem::path& state_dir, const std::vector<ControlRecord>& records,
                const std::string& feed = {});
/// The same, but a source's word ends the wait.
Outcome hand_to_source(const std::filesystem::path& state_dir,
                       const std::vector<ControlRecord>& records);
/// Does hand_in(), and tells the outcome.
void issue(const std::filesystem::path& state_dir, const std::vector<ControlRecord>& records,
           const std::string& feed = {});

/// Whether a source answers a running node from now on, and holds the same records. It waits for
/// that.
bool await_source(const std::filesystem::path& state_dir);

/// The records of the rights in force. Tables that have crossed may take several answers.
std::vector<ControlRecord> ask_for_rights(const std::filesystem::path& state_dir);
/// The node's side of that.
Bytes rights_answer(std::span<const ControlRecord> records, const NodeCommand& request);

}  // namespace lockstep
