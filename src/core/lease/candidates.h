#pragma once

// The nodes that the leading source would put on the roll. A large set votes by a sample, so voting
// costs the same at any size. The sample goes by a hash of the names, and so is spread like the
// set.

#include <map>

#include "core/lease/roll.h"

namespace lockstep {

class Candidates {
 public:
  static constexpr size_t kSeats = 64;
  static constexpr size_t kMostRelays = 16;

  /// A new leader gives those on the roll time to be heard.
  void start_from(LocalTime now, const LeaseRoll* roll);
  /// Of any message from a relay or an edge. `has_voted` if that is a briefed voter's ballot.
  void hear(LocalTime now, NodeId node, Role role, bool has_voted);
  void forget_silent(LocalTime now);

  /// Those that have been heard and do not vote, and those that are counted and do not know it. The
  /// newly seated get no roll until the other source has it.
  [[nodiscard]] std::vector<NodeId> to_invite(const LeasePapers& papers) const;
  /// Gives the seats to all that vote.
  void fill(LeaseRoll& roll) const;

 private:
  struct Candidate {
    NodeId id{};
    LocalTime heard_at = kLongAgo;
    bool votes = false;
    /// It speaks, but has stopped voting, as after the loss of its disk.
    bool has_lapsed = false;
  };
  /// By rank.
  using Ranks = std::map<std::pair<std::uint64_t, Seat>, Candidate>;

  Ranks relays_;
  Ranks edges_;
};

}  // namespace lockstep
