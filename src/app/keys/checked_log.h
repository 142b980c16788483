#pragma once

// A log that 0.5.0 has stored does not say what its entries came to, so all must be checked again.
// In an upgrade that is done while the old program still plays.

#include <filesystem>

#include "core/log/log.h"

namespace lockstep {

class CheckedLog {
 public:
  CheckedLog() = default;
  /// It is slow. It finds nothing in a log that needs no check, or cannot be read.
  static CheckedLog of(const std::filesystem::path& state_dir);

  /// Adds what it has found to a packed StoredLog, if that begins with the entries that it checked.
  void add_to(Bytes& stored) const;

 private:
  Position head_;
  std::vector<ImpliedEdits> implied_;
};

}  // namespace lockstep
