#pragma once

// A server's log at one head, with all that follows from it and is slow to work out. Each is made
// from the last, away from the feeds' turn, which then only takes the new one in its place.

#include "core/control/history.h"
#include "core/control/log_mark.h"
#include "core/control/revocations.h"
#include "core/control/rights_file.h"

namespace lockstep {

/// The rights that a server's own file names.
struct OwnRightsFile {
  RightsFile file;
  std::optional<FiledTable> table;
  bool has_seal = false;
  std::vector<KnownServer> servers;
};

/// It costs little to copy.
struct Revision {
  /// What the next one is made with.
  struct News {
    /// A packed StoredLog, from the server's own disk.
    Bytes stored;
    std::vector<SignedEntry> entries;
    std::optional<RightsFile> file;
  };
  /// Until there are keepers, a server puts what was signed beforehand into the log without a vote.
  struct Adopter {
    Credentials key;
    UtcTime date{};
    SecretSeed seed{};
    RevocationSet revocations;
    /// What a release before the log stored.
    std::vector<ControlRecord> old_records;
  };

  /// It is slow. `adopter` may be left out once there are keepers.
  [[nodiscard]] Revision with(const News& news, const std::optional<Adopter>& adopter) const;
  /// Whether the file has something to add to the log.
  [[nodiscard]] bool has_news_in_file() const;
  /// What that is. It is slow, and throws RefusedChange.
  [[nodiscard]] Change change_by_file() const;

  DecisionLog log;
  /// Only a source does.
  bool keeps_history = false;
  std::shared_ptr<const Decisions> decisions = std::make_shared<Decisions>();
  std::shared_ptr<const DecisionHistory> history;
  std::vector<KnownServer> planned_servers;
  std::shared_ptr<const OwnRightsFile> filed = std::make_shared<OwnRightsFile>();
  std::shared_ptr<const FileStanding> standing =
      std::make_shared<FileStanding>(FileStanding{FileStanding::Kind::kNothingNew});
  /// The entries of the last revision that a fork has cost.
  std::shared_ptr<const std::vector<SignedEntry>> lost;
};

}  // namespace lockstep
