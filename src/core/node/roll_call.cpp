#include "core/node/roll_call.h"

#include "core/lease/candidates.h"

namespace lockstep {
namespace {

/// A call and its ballot may both be lost, so a round comes twice in a voter's own interval.
constexpr Duration kIdleRoundEvery = kIdleVoteEvery / 2;

}  // namespace

std::vector<NodeId> RollCall::wanted(bool is_apart, const Caller& caller) const {
  const LeaseRoll none;
  const LeaseRoll& roll = papers_.roll ? papers_.roll->body : none;
  const auto is_seated = [&](NodeId node) {
    return roll.seats(seat_of(node)) ||
           (papers_.previous && papers_.previous->body.seats(seat_of(node)));
  };
  std::vector<NodeId> found;
  size_t free =
      is_apart ? 0
               : Candidates::kMostRelays - std::min(Candidates::kMostRelays, roll.relays.size());
  const auto take_free_seat = [&free] { return free > 0 && free-- > 0; };
  for (const NodeId relay : caller.linked.relays) {
    if (is_seated(relay) || take_free_seat()) found.push_back(relay);
  }
  if (is_apart) {
    // A large set has many more edges than seats.
    for (const auto* held : {&papers_.roll, &papers_.previous}) {
      for (const Seat seat : *held ? (*held)->body.edges : none.edges) {
        const auto edge = std::ranges::lower_bound(caller.linked.edges, seat, {}, seat_of);
        const bool is_listed = held == &papers_.previous && roll.seats(seat);
        if (edge != caller.linked.edges.end() && seat_of(*edge) == seat && !is_listed)
          found.push_back(*edge);
      }
    }
  } else if (roll.relays.size() < 2) {
    free = Candidates::kSeats - std::min(Candidates::kSeats, roll.size());
    for (const NodeId edge : caller.linked.edges) {
      if (is_seated(edge) || (free > 0 && caller.may_know(edge) && take_free_seat()))
        found.push_back(edge);
    }
  }
  return found;
}

void RollCall::call(LocalTime now, const Call& call, Leave leave, const Caller& caller) {
  const auto call_on = [&](NodeId node, Voter& voter) {
    LinkCall message{call.epoch, call.time, call.roll, call.is_apart, leave, papers_.version()};
    if (voter.due && (!voter.due->roll || caller.take_room_for_roll(node)))
      message.briefing = std::exchange(voter.due, std::nullopt);
    voter.called_at = now;
    caller.send(node, std::move(message));
  };
  const bool is_news = call.is_apart && (call.epoch != last_.epoch || !last_.is_apart);
  last_ = call;
  if (!is_news && now < next_round_) {
    for (auto& [node, voter] : voters_) {
      if (voter.due) call_on(node, voter);
    }
    return;
  }
  // On a grid, so that all feeds' calls share their messages.
  next_round_ = next_on_grid(now, call.is_apart ? kVoteEvery : kIdleRoundEvery);
  const LocalTime overdue = now - (2 * (call.is_apart ? kVoteEvery : kIdleVoteEvery));
  std::erase_if(voters_, [&](const auto& entry) {
    return std::max(entry.second.routed_at, entry.second.called_at) < now - kLongestTerm;
  });
  for (const NodeId node : wanted(call.is_apart, caller)) {
    if (Voter& voter = voters_[node]; voter.routed_at < overdue) call_on(node, voter);
  }
}

bool RollCall::has_called(NodeId node) const {
  const auto voter = voters_.find(node);
  return voter != voters_.end() && voter->second.called_at != kLongAgo;
}

void RollCall::brief(NodeId node, std::optional<Briefing> briefing) {
  voters_[node].due = std::move(briefing);
}

}  // namespace lockstep
