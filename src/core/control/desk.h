#pragma once

// What a command asks of a server, through its local socket or as a visitor with an operator's key.

#include "core/control/coordinator.h"
#include "core/control/rights_file.h"

namespace lockstep {

struct DeskRequest {
  enum class Kind : std::uint8_t {
    /// The entries after `have`, as this server has them.
    kRead,
    /// As kRead, once a majority of the keepers has shown that there are no later ones.
    kSettle,
    kPropose,
    kFile,
    kRevoke,
    /// As kRead, and who could keep a new generation.
    kSurvey,
    // These are signed by the source itself, so no visitor may ask for them.
    kControl,
    kMoveEnd,
    /// As kMoveEnd, but to `until`, so that a repeat adds nothing.
    kExtendUntil,
  };

  /// How long a server works on one.
  static constexpr Duration kPatience = 9s;

  Kind kind = Kind::kRead;
  std::uint64_t number = 0;
  Position have;
  std::optional<SignedEntry> entry;
  RightsFile file;
  /// Even a file that changes other rights, the server's own revocation, a renewal with no vote,
  /// or extra time that runs into another match.
  bool is_forced = false;
  /// Revocations, or one control.
  std::vector<ControlRecord> records;
  /// The control's feed, if it is not for each of the source's; or the match.
  std::string name;
  /// By how much to extend the match, which otherwise ends now; or how long off-air is to last.
  std::optional<Duration> length;
  /// Or when off-air or the match is to end.
  std::optional<UtcTime> until;
  /// The servers that the admitting key's folder knows of, if the command can see that.
  std::vector<KnownServer> admitted;
  /// What it has found beside its key.
  std::optional<LogMark> mark;
  /// If the entry begins a generation: the head that it was made from, and alone may follow.
  std::optional<Position> made_from;
  /// For an only server, whose key may be from before it had Credentials::sources_secret.
  std::optional<SecretSeed> sources_secret;
  /// A read may stop short of the head, since the command asks for the rest.
  bool takes_pages = false;
  /// Whether the caller still waits. It does not travel: the socket that took the request sets it.
  /// The server signs nothing for a caller that has gone, who may have given a later command since.
  std::function<bool()> is_awaited;

  /// What a request to extend or end a match comes to at `date`. Throws RefusedChange.
  [[nodiscard]] Change move_end(const FactMap& facts, UtcTime date) const;
  /// The period of a control that is given at `date`. Throws RefusedChange if it has ended already.
  [[nodiscard]] Period period(UtcTime date) const {
    const Period lasting{date, length ? date + *length : until.value_or(Period{}.until)};
    if (lasting.until <= date) throw RefusedChange("that end has passed; it is " + date_text(date));
    return lasting;
  }
  static auto fields(auto& self) {
    return std::tie(self.kind, self.number, self.have, self.entry, self.file, self.is_forced,
                    self.records, self.name, self.length, self.until, self.admitted, self.made_from,
                    self.mark, self.sources_secret, self.takes_pages);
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
  /// The head of the server's log, beside its entries.
  std::optional<Position> head;
  /// Only the commands of 0.4.0 read this field, and then set FiledDocument::keeps_past.
  bool can_all_keep_past = true;
  /// To leave beside the key.
  std::optional<LogMark> mark;
  /// From a lone keeper: all hosts that it has to hear before it decides, if nothing else stops it.
  /// From a survey: see VoterSet::may_decide_apart().
  std::vector<Keeper> awaited;
  /// From a change that is done: the sources that this server has not seen to have it.
  std::vector<Keeper> unaware;
  /// From a read: whether the server hears most keepers, and none of those is ahead of it.
  std::optional<bool> is_current;
  /// The set had no log before this request, as far as its servers knew.
  bool has_begun_log = false;
  /// From a read: see LatencyNeeds::all().
  LeastLatencies least_latencies;

  static auto fields(auto& self) {
    return std::tie(self.number, self.outcome, self.date, self.entries, self.revocations,
                    self.summary, self.keepers, self.candidacies, self.generation,
                    self.has_lost_rights, self.head, self.can_all_keep_past, self.mark,
                    self.awaited, self.unaware, self.is_current, self.has_begun_log,
                    self.least_latencies);
  }
};

/// What handing over a rights file comes to, whoever signs the entry. Throws RefusedChange if it
/// would undo a change unawares.
Change change_of_file(const DecisionLog& log, const RightsFile& file, bool is_forced);
[[nodiscard]] bool is_in_force(const RightsFile& file, const FactMap& facts);

using DeskReply = std::function<void(LocalTime, DeskAnswer)>;

}  // namespace lockstep
