#pragma once

// What a command asks of a server, through its local socket or as a visitor with an operator's key.

#include "core/control/clerk.h"
#include "core/control/rights_file.h"

namespace lockstep {

struct DeskRequest {
  enum class Kind : std::uint8_t {
    /// The entries after `have`, as this server has them.
    kRead,
    /// The same, once a majority of the keepers has shown that there are no later ones.
    kSettle,
    kPropose,
    kFile,
    kRevoke,
    /// As kRead, and who could keep a new generation.
    kSurvey,
    // These two are signed by the source itself, so no visitor may ask for them.
    kControl,
    kMoveEnd,
  };

  /// How long a server works on one.
  static constexpr Duration kPatience = 9s;

  Kind kind = Kind::kRead;
  std::uint64_t number = 0;
  Position have;
  std::optional<SignedEntry> entry;
  RightsFile file;
  /// Even a file that changes other rights, or the server's own revocation.
  bool is_forced = false;
  /// Revocations, or one control.
  std::vector<ControlRecord> records;
  /// The control's feed, if it is not for each of the source's; or the match.
  std::string name;
  /// By how much to extend the match, which otherwise ends now; or how long off-air is to last.
  std::optional<Duration> length;
  /// Or when off-air is to end.
  std::optional<UtcTime> until;
  /// The servers that the admitting key's folder knows of, if the command can see that.
  std::vector<AdmittedServer> admitted;

  /// Of a control that is given at `date`. Throws RefusedChange if it has ended already.
  [[nodiscard]] Period period(UtcTime date) const {
    const Period lasting{date, length ? date + *length : until.value_or(Period{}.until)};
    if (lasting.until <= date) throw RefusedChange("that end has passed; it is " + date_text(date));
    return lasting;
  }
  static auto fields(auto& self) {
    return std::tie(self.kind, self.number, self.have, self.entry, self.file, self.is_forced,
                    self.records, self.name, self.length, self.until, self.admitted);
  }
};

struct DeskAnswer {
  std::uint64_t number = 0;
  Outcome outcome;
  /// The set's.
  UtcTime date{};
  std::vector<SignedEntry> entries;
  std::vector<ControlRecord> revocations;
  /// What was decided, if the server drafted it.
  std::string summary;
  /// From a survey: the keepers that it suggests, with their proofs, and the latest generation that
  /// any neighbour has claimed.
  std::vector<Keeper> keepers;
  std::vector<Candidacy> candidacies;
  std::uint32_t generation = 0;
  bool has_lost_rights = false;
  /// Of the server's log, beside its entries.
  std::optional<Position> head;

  static auto fields(auto& self) {
    return std::tie(self.number, self.outcome, self.date, self.entries, self.revocations,
                    self.summary, self.keepers, self.candidacies, self.generation,
                    self.has_lost_rights, self.head);
  }
};

using DeskReply = std::function<void(LocalTime, DeskAnswer)>;

}  // namespace lockstep
