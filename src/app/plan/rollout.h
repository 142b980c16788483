#pragma once

// Brings the hosts' files in line with a plan, and says what that means for each host.
//
// Beside the admitting key lies the list of hosts that the plan has admitted. A host that is on
// that list but no longer in the plan is revoked, even if its files are gone. Everything is worked
// out before anything is written, and the list is written before the keys, so a run that fails
// halfway forgets no host.

#include "app/plan/plan.h"
#include "os/net/file_descriptor.h"

namespace lockstep {

struct Layout {
  /// The list of admitted hosts has the same path, but ends in ".admitted".
  std::filesystem::path admitting_key;
  /// The path of a host's files, but for ".toml", ".key", ".rights" and ".revocations".
  std::function<std::filesystem::path(const std::string& host)> stem_of;
};

/// Hosts' folders in `out`, or else in hosts/ beside the plan's file.
Layout layout_of(const Plan& plan, const std::filesystem::path& file, std::filesystem::path out);

/// Held while a plan's folder is changed: two runs at once could each make an admitting key, or
/// forget the other's hosts.
FileDescriptor lock_folder(const std::filesystem::path& folder);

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
  /// The hosts whose keys are replaced and revoked because their files are missing.
  std::vector<std::string> lost;

  /// A line for each step and reason, and then the notes.
  [[nodiscard]] std::string text() const;
};

enum class Writing : std::uint8_t {
  kNothing,
  /// Only the keys and their list, which is quick, and nothing if some key is lost.
  kKeys,
  kFiles,
};

/// Lists the hosts in Ansible's format, which a shell reads easily too.
void write_inventory(const Plan& plan, const Layout& layout);

/// The table that the plan beside `admitting_key` signed last. It is empty if there is no plan.
std::vector<ControlRecord> planned_rights(const std::filesystem::path& admitting_key);

/// Throws std::runtime_error. It never replaces an admitting key, nor a key that another one made.
Rollout roll_out(const Plan& plan, const Layout& layout, UtcTime now, Writing writing);

}  // namespace lockstep
