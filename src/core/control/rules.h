#pragma once

// Who may change which facts. The admitting key and operators may change any. A source may control
// its own feeds, and move the end of a match if all its feeds are its own. Any server may bring a
// document that was signed beforehand.

#include "core/control/rights_file.h"
#include "core/log/log.h"

namespace lockstep {

/// A Change's `document`.
struct FiledDocument {
  RightsFile file;
  /// Even if the file was not made from the table in force.
  bool is_forced = false;
  /// What a server stored before the log. It counts only until there are keepers.
  std::vector<ControlRecord> old_records;
  /// The file's edits are followed by those of keep_past(), at the Change's date, and leave the set
  /// its Rights::seal. Entries from before 0.4.0 do neither.
  bool keeps_past = false;
  /// The file gives only its Rights::seal, to a set that has none.
  bool gives_only_seal = false;

  static auto fields(auto& self) {
    return std::tie(self.file, self.is_forced, self.old_records, self.keeps_past,
                    self.gives_only_seal);
  }
};

const LogRules& rules_of_decisions();

/// The pages of a part, and the edits that give it to its host.
std::vector<Edit> edits_for_part(const std::string& host, const std::vector<ControlRecord>& pages);

/// Puts back what `author` has changed from entry `since` on, unless another has changed it again.
/// `ours` is any key of the set.
Change change_to_undo(const DecisionLog& log, const Credentials& ours, const std::string& author,
                      std::uint64_t since, UtcTime date);

/// Moves a match's end by `more`, or with nothing to `date`. Throws RefusedChange if that makes no
/// sense.
Change change_of_end(const FactMap& facts, const std::string& match, std::optional<Duration> more,
                     UtcTime date);

}  // namespace lockstep
