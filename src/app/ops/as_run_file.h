// The as-run record on disk: a folder of files named DAY.N.v2.jsonl, with a line for each entry and
// a seal beside each file. A process never adds to a file that another began, since it could not
// vouch for what had been done to it in between; it takes the day's next N.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "app/ops/as_run_seal.h"
#include "core/telemetry/entry.h"

namespace lockstep {

/// Where a node with this state folder keeps its record.
std::filesystem::path as_run_folder(const std::filesystem::path& state_dir);

class AsRunFiles {
 public:
  AsRunFiles(std::filesystem::path folder, Credentials signer);

  /// Returns once the entries are on disk; throws std::system_error if some may not be. They can
  /// then be given again, since readers count an entry once.
  void append(std::span<const NodeEntry> entries);

 private:
  struct File {
    std::filesystem::path path;
    FileMark end;
  };

  File& file_for(const std::string& day);

  std::filesystem::path folder_;
  Credentials signer_;
  std::map<std::string, File> days_;
};

/// How far a record can be trusted, from best to worst.
enum class Proof : std::uint8_t {
  /// It is as a node of these feeds wrote it.
  kSealed,
  /// It agrees with its seal, but there was no key to check the sealer against.
  kUnchecked,
  /// It is from a release that made no seals.
  kUnsealed,
  kEdited,
};

std::string_view proof_name(Proof proof);

struct AsRunReading {
  Proof proof = Proof::kSealed;
  /// What is wrong with which file, in plain words.
  std::vector<std::string> remarks;
  /// The nodes whose seals were found.
  std::vector<std::string> signers;
};

/// Is told whether the entry is a node's word about itself, in its own record.
using EntryVisitor = std::function<void(NodeEntry, bool first_hand)>;

/// Visits at least the entries that reach into the span, edited or not. Throws if the folder cannot
/// be read, or holds a format that is newer than this program.
AsRunReading read_entries(const std::filesystem::path& folder, UtcTime from, UtcTime to,
                          const std::optional<PublicKey>& authority, const EntryVisitor& visit);

/// The feed of the folder's unsealed files, as far as a seal beside them tells.
std::optional<std::string> feed_of_folder(const std::filesystem::path& folder);

}  // namespace lockstep
