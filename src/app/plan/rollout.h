#pragma once

// Brings the hosts' files in line with a plan, and says what that means for each host.
//
// Beside the admitting key lies the list of hosts that the plan has admitted. A host that is on
// that list but no longer in the plan is revoked, even if its files are gone. Everything is worked
// out before anything is written, and the list is written before the keys, so a run that fails
// halfway forgets no host.

#include "app/plan/plan.h"

namespace lockstep {

struct Layout {
  /// The list of admitted hosts has the same path, but ends in ".admitted".
  std::filesystem::path admitting_key;
  /// The path of a host's files, but for ".toml", ".key", ".rights" and ".revocations".
  std::function<std::filesystem::path(const std::string& host)> stem_of;
};

enum class Step : std::uint8_t { kNone, kReload, kRestart, kStart, kStop };

struct HostChange {
  std::string host;
  Step step = Step::kNone;
  /// In a few words, such as "uplink" or "new key".
  std::string reason;
};

struct Rollout {
  std::vector<HostChange> changes;
  std::vector<std::string> notes;

  /// A line for each step and reason, and then the notes.
  [[nodiscard]] std::string text() const;
};

enum class Writing : std::uint8_t { kNothing, kFiles };

/// Throws std::runtime_error. It never replaces an admitting key, nor a key that another one made.
Rollout roll_out(const Plan& plan, const Layout& layout, UtcTime now, Writing writing);

}  // namespace lockstep
