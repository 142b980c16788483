#pragma once

// The vote on one place in the log: single-decree Paxos (Lamport, "Paxos Made Simple").
//
// A proposer picks a ballot, and asks each voter to promise to heed no lower one. With a majority's
// promises it asks them to accept a value: the one that any of them has accepted in the highest
// ballot, or else its own. A value that a majority accepts in one ballot is chosen, and any higher
// ballot can only choose it again. There is no leader, election or timer.
//
// That holds only if a voter answers after its box is on disk, and if a voter that has lost its box
// is never counted again. So a voter's key is stored with the box, and is lost with it.

#include <optional>
#include <set>
#include <tuple>

#include "core/crypto/primitives.h"

namespace lockstep {

struct Ballot {
  std::uint64_t round = 0;
  /// Drawn at random for each attempt, so that no two attempts share a ballot.
  std::uint64_t proposer = 0;

  auto operator<=>(const Ballot&) const = default;
  static auto fields(auto& self) { return std::tie(self.round, self.proposer); }
};

struct Acceptance {
  Ballot ballot;
  Digest value{};

  auto operator<=>(const Acceptance&) const = default;
  static auto fields(auto& self) { return std::tie(self.ballot, self.value); }
};

/// What one voter remembers of the vote on one place.
struct BallotBox {
  Ballot promised;
  std::optional<Acceptance> accepted;

  /// Each returns whether the voter agrees.
  bool promise(Ballot ballot);
  bool accept(const Acceptance& proposal);

  auto operator<=>(const BallotBox&) const = default;
  static auto fields(auto& self) { return std::tie(self.promised, self.accepted); }
};

constexpr size_t majority_of(size_t voters) { return (voters / 2) + 1; }

/// One attempt, in one ballot. Voters are numbered from zero.
class Proposer {
 public:
  Proposer(Ballot ballot, size_t voters) : ballot_(ballot), majority_(majority_of(voters)) {}

  /// Takes a voter's answer to either question, which is its box afterwards.
  void hear(size_t voter, const BallotBox& box);

  /// Whether a majority has promised, and propose() has yet to be called.
  [[nodiscard]] bool may_propose() const { return !proposal_ && promised_.size() >= majority_; }
  /// A value that may have been chosen already, and that this ballot is therefore bound to.
  [[nodiscard]] std::optional<Digest> bound_value() const;
  /// Returns what the voters are to accept, which is `own` unless the ballot is bound.
  Acceptance propose(const Digest& own);

  [[nodiscard]] const Ballot& ballot() const { return ballot_; }
  [[nodiscard]] const std::optional<Acceptance>& proposal() const { return proposal_; }
  [[nodiscard]] bool is_chosen() const { return accepted_.size() >= majority_; }
  /// Whether the voter has yet to agree to the present question.
  [[nodiscard]] bool awaits(size_t voter) const {
    return !(proposal_ ? accepted_ : promised_).contains(voter);
  }

  auto operator<=>(const Proposer&) const = default;

 private:
  Ballot ballot_;
  size_t majority_;
  std::set<size_t> promised_;
  std::set<size_t> accepted_;
  std::optional<Acceptance> latest_;
  std::optional<Acceptance> proposal_;
};

}  // namespace lockstep
