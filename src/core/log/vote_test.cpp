// Explores every state of a vote among three keepers. A message that was ever sent may arrive at
// any later time, any number of times or never. That covers loss, copies, reordering, partitions
// and commands that are killed at any step.

#include "core/log/vote.h"

#include <gtest/gtest.h>

#include <map>

namespace lockstep {
namespace {

constexpr size_t kVoters = 3;

enum class DiskFault : std::uint8_t { kNone, kLostWithKey, kLostButKeyKept, kOld };

struct State {
  std::array<BallotBox, kVoters> boxes;
  std::vector<Proposer> proposers;
  /// Each answer that was given with a seated key: the voter, and its box.
  std::set<std::pair<size_t, BallotBox>> answers;
  /// The voter whose disk has failed.
  std::optional<size_t> struck;

  auto operator<=>(const State&) const = default;
};

class Explorer {
 public:
  Explorer(size_t ballots, DiskFault fault) : fault_(fault) {
    State first;
    for (std::uint64_t ballot = 1; ballot <= ballots; ++ballot)
      first.proposers.emplace_back(Ballot{ballot, ballot}, kVoters);
    reach(first);
    while (!open_.empty() && !has_forked) {
      const State& state = *open_.back();
      open_.pop_back();
      judge(state);
      for (size_t proposer = 0; proposer < ballots; ++proposer) move_on(state, proposer);
      if (fault != DiskFault::kNone && !state.struck) strike(state);
    }
  }

  [[nodiscard]] size_t states() const { return seen_.size(); }

  bool has_forked = false;
  std::set<Digest> ever_chosen;

 private:
  void reach(State state) {
    if (const auto [place, is_new] = seen_.insert(std::move(state)); is_new)
      open_.push_back(&*place);
  }

  /// Anyone may gather the votes, so a value counts as chosen as soon as they exist.
  void judge(const State& state) {
    std::map<Acceptance, std::set<size_t>> votes;
    for (const auto& [voter, box] : state.answers) {
      if (box.accepted) votes[*box.accepted].insert(voter);
    }
    std::set<Digest> chosen;
    for (const auto& [accepted, voters] : votes) {
      if (voters.size() >= majority_of(kVoters)) chosen.insert(accepted.value);
    }
    has_forked |= chosen.size() > 1;
    ever_chosen.merge(chosen);
  }

  void ask(const State& state, size_t voter, const auto& question) {
    // A voter with a new key still answers, but nobody counts it.
    if (fault_ == DiskFault::kLostWithKey && state.struck == voter) return;
    State next = state;
    if (!question(next.boxes.at(voter))) return;
    next.answers.emplace(voter, next.boxes.at(voter));
    reach(std::move(next));
  }

  void move_on(const State& state, size_t index) {
    const Proposer& proposer = state.proposers[index];
    for (size_t voter = 0; voter < kVoters; ++voter) {
      ask(state, voter, [&](BallotBox& box) { return box.promise(proposer.ballot()); });
      if (const auto& proposal = proposer.proposal())
        ask(state, voter, [&](BallotBox& box) { return box.accept(*proposal); });
    }
    if (proposer.proposal()) return;
    // Hearing changes nothing outside the proposer, so it hears any two answers in one step.
    for (const auto& one : state.answers) {
      for (const auto& other : state.answers) {
        Proposer next = proposer;
        next.hear(one.first, one.second);
        next.hear(other.first, other.second);
        if (!next.may_propose()) continue;
        next.propose({static_cast<std::uint8_t>(index + 1)});
        State after = state;
        after.proposers[index] = next;
        reach(std::move(after));
      }
    }
  }

  void strike(const State& state) {
    // The voters are alike, so it is enough that the first one's disk fails.
    State next = state;
    next.struck = 0;
    next.boxes[0] = {};
    reach(next);
    for (const auto& [voter, box] : state.answers) {
      if (fault_ != DiskFault::kOld || voter != 0) continue;
      next.boxes[0] = box;
      reach(next);
    }
  }

  DiskFault fault_;
  std::set<State> seen_;
  std::vector<const State*> open_;
};

void expect_no_fork(size_t ballots, DiskFault fault) {
  const Explorer all(ballots, fault);
  EXPECT_FALSE(all.has_forked);
  EXPECT_EQ(all.ever_chosen.size(), ballots) << "each proposer can win";
  testing::Test::RecordProperty("states", static_cast<int>(all.states()));
}

TEST(EveryStateOfAVote, HasAtMostOneChosenValue) { expect_no_fork(2, DiskFault::kNone); }

TEST(EveryStateOfAVote, AlsoIfADiskIsLostWithItsKey) { expect_no_fork(2, DiskFault::kLostWithKey); }

// Too slow for every run. journal/log.md has its result.
TEST(EveryStateOfAVote, DISABLED_AlsoWithThreeBallots) {
  expect_no_fork(3, DiskFault::kLostWithKey);
}

TEST(EveryStateOfAVote, WouldForkIfAKeyOutlivedItsVotes) {
  EXPECT_TRUE(Explorer(2, DiskFault::kLostButKeyKept).has_forked);
}

// This is why DecisionLog::merge() settles forks.
TEST(EveryStateOfAVote, CanForkWithAnOldDisk) {
  EXPECT_TRUE(Explorer(2, DiskFault::kOld).has_forked);
}

TEST(BallotBox, NoQuestionUsesUpTheRounds) {
  BallotBox box;
  EXPECT_FALSE(box.promise({UINT64_MAX, 1}));
  EXPECT_TRUE(box.promise({box.promised.round + 1, 2}));
}

TEST(BallotBox, AcceptsOneValueInABallot) {
  BallotBox box;
  EXPECT_TRUE(box.accept({{1, 1}, {1}}));
  EXPECT_FALSE(box.accept({{1, 1}, {2}}));
}

}  // namespace
}  // namespace lockstep
