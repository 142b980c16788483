// Reads a folder of the as-run record, and judges how far it can be trusted.
#pragma once

#include <functional>
#include <map>

#include "app/record/as_run_seal.h"
#include "core/account/entry.h"

namespace lockstep {

/// From best to worst.
enum class Proof : std::uint8_t {
  /// It is as a node of these feeds wrote it.
  kSealed,
  /// The same, but the node's last key has been revoked, so a thief could have written it too.
  kSealedByRevokedKey,
  /// It agrees with its seal as far as it goes, but the sealer cannot be checked, or the copy stops
  /// short of its seal or lacks the newest files.
  kUnchecked,
  /// It is from a release that made no seals.
  kUnsealed,
  kEdited,
};

std::string_view proof_name(Proof proof);

/// Whose seals count in a folder.
struct Trust {
  /// Admitting keys. With none, no sealer can be checked.
  std::set<PublicKey> authorities;
  /// Whose folder it is, with its present key.
  std::optional<Certificate> node;
  /// Up to when each node's keys are revoked.
  std::map<std::string, UtcTime> revoked;
  /// No node writes in it, so it may be a backup that was made on air. Any folder below a record
  /// is.
  bool is_copy = false;
};

struct AsRunReading {
  Proof proof = Proof::kSealed;
  /// What is wrong with which file, in plain words.
  std::vector<std::string> remarks;
  /// The nodes whose seals were found.
  std::vector<std::string> signers;
  /// The folder has days after those that were read.
  bool is_cut_short = false;
  /// The last day that `keep_records` has deleted, if the span reaches back to that.
  std::string deleted_until;
};

/// Is told whether the entry is a node's word about itself, in its own record.
using EntryVisitor = std::function<void(NodeEntry, bool first_hand)>;

/// Visits at least the entries that reach into the span, edited or not. But a file that anyone or a
/// thief could have made never speaks for a time that a sealed one covers. Throws if the folder
/// cannot be read, or holds a format that is newer than this program.
AsRunReading read_entries(const std::filesystem::path& folder, UtcTime from, UtcTime to,
                          const Trust& trust, const EntryVisitor& visit);

/// The feed of the folder's unsealed files, as far as a seal beside them tells.
std::optional<std::string> feed_of_folder(const std::filesystem::path& folder);

}  // namespace lockstep
