#include "core/log/vote.h"

#include <algorithm>

#include "core/base/ensure.h"

namespace lockstep {
namespace {

/// A promise rises by at most this at a time, so that no peer can use up all rounds.
constexpr std::uint64_t kLongestStep = 1U << 20U;

}  // namespace

bool BallotBox::promise(Ballot ballot) {
  promised = std::clamp(ballot, promised, {promised.round + kLongestStep});
  return promised == ballot;
}

bool BallotBox::accept(const Acceptance& proposal) {
  const bool is_second_value =
      accepted && accepted->ballot == proposal.ballot && accepted->value != proposal.value;
  if (is_second_value || !promise(proposal.ballot)) return false;
  accepted = proposal;
  return true;
}

void Proposer::hear(size_t voter, const BallotBox& box) {
  if (proposal_) {
    if (box.accepted == proposal_) accepted_.insert(voter);
  } else if (box.promised == ballot_) {
    promised_.insert(voter);
    latest_ = std::max(latest_, box.accepted);
  }
}

std::optional<Digest> Proposer::bound_value() const {
  return latest_ ? std::optional(latest_->value) : std::nullopt;
}

Acceptance Proposer::propose(const Digest& own) {
  ensure(may_propose(), "a ballot proposes one value, and only after a majority has promised");
  return proposal_.emplace(Acceptance{ballot_, bound_value().value_or(own)});
}

}  // namespace lockstep
