#pragma once

// Brings the hosts' files in line with a plan, and says what that means for each host.
//
// Beside the admitting key lies the list of hosts that the plan has admitted. A host that is on
// that list or has a key among the hosts' files, but is no longer in the plan, is revoked.
// Everything is worked out before anything is written. The revocations and the operator's steps are
// written first, so a run that fails halfway forgets neither.

#include "app/keys/admissions.h"
#include "app/keys/files.h"
#include "app/plan/plan.h"
#include "core/control/revocations.h"
#include "core/control/rights_file.h"

namespace lockstep {

inline constexpr Duration kKeyLife = 24h * 365;

struct Layout {
  /// The list of admitted hosts has the same path, but ends in ".admitted".
  std::filesystem::path admitting_key;
  /// The path of a host's files, but for ".toml", ".key", ".rights" and ".revocations".
  std::function<std::filesystem::path(const std::string& host)> stem_of;

  /// The folder of the sites' pages.
  [[nodiscard]] std::filesystem::path pages() const {
    return std::filesystem::path(admitting_key).replace_extension(".sites");
  }
};

/// Hosts' folders in `out`, or else in hosts/ beside the plan's file.
Layout layout_of(const Plan& plan, const std::filesystem::path& file, std::filesystem::path out);

/// Holds the public half of the key that the host has made as it enrolled. While its key file is
/// for that, it stands for a `public_key` in the plan.
std::filesystem::path enrolled_file(const Layout& layout, const std::string& host);

/// The admitting key, or else the only operator's key in the plan's `folder`. Throws
/// std::runtime_error.
std::filesystem::path key_beside(const Layout& layout, const std::filesystem::path& folder);
std::vector<HostPort> servers_of(const Plan& plan);

/// From the text of a node's file, as the plan wrote it.
std::optional<UtcTime> planned_at_in(const std::string& text);
/// Likewise: that of the host's last file that bore none, as those of 0.2.0 do, or nothing. Only by
/// this can a copy of that file be told from an edited one.
std::string former_checksum_in(const std::string& text);

enum class Step : std::uint8_t { kNone, kReload, kRestart, kStart, kStop };

struct HostChange {
  std::string host;
  Step step = Step::kNone;
  /// In a few words, such as "uplink" or "new key".
  std::string reason;

  static auto fields(auto& self) { return std::tie(self.host, self.step, self.reason); }
};

struct Rollout {
  std::vector<HostChange> changes;
  std::vector<std::string> notes;
  /// The hosts whose keys are replaced and revoked because their files are missing.
  std::vector<std::string> lost;

  /// A line for each step and reason, and then the notes.
  [[nodiscard]] std::string text() const;
};

enum class Writing : std::uint8_t { kNothing, kFiles };

/// The keys for a plan that may yet be refused.
struct PlannedKeys {
  Rollout rollout;
  /// As it is to be once the plan is in force.
  Admissions list;
  /// Then, this stores the revocations, and removes and replaces the keys that they cover.
  std::function<void()> finish;
};

// For a running set, which has `revoked` some keys. These two shut out no host whose key file is
// lost, and renew no key that the set has revoked: such a host's folder stays as it is. They throw
// as roll_out() does.

/// Writes only the keys that are new or renewed.
PlannedKeys plan_keys(const Plan& plan, const Layout& layout, UtcTime now,
                      const RevocationSet& revoked);
void write_folders(const Plan& plan, const Layout& layout, UtcTime now,
                   const RevocationSet& revoked);

/// Lists the hosts in Ansible's format, which a shell reads easily too, and each site's on its
/// page.
void write_inventory(const Plan& plan, const Layout& layout);

/// The table that the plan beside `admitting_key` signed last. It is empty if there is no plan.
RightsFile planned_rights(const std::filesystem::path& admitting_key);

/// Throws std::runtime_error. It never replaces an admitting key, nor a key that another one made.
/// Until `tell` has returned, each later run repeats this one's steps and notes.
Rollout roll_out(const Plan& plan, const Layout& layout, UtcTime now, Writing writing,
                 const std::function<void(const Rollout&)>& tell = {});

}  // namespace lockstep
