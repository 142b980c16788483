#include "core/node/roll_call.h"

#include "core/lease/candidates.h"

namespace lockstep {
namespace {

/// A call and its ballot may both be lost, so a round comes twice in a voter's own interval.
constexpr Duration kIdleRoundEvery = kIdleVoteEvery / 2;
/// A link outlasts its host by a while, so some may not answer.
constexpr std::ptrdiff_t kAskedToBreakTies = 4;

bool is_counted(const LeasePapers& papers, NodeId node) {
  const auto seats = [node](const auto& roll) { return roll && roll->body.seats(seat_of(node)); };
  return seats(papers.roll) || seats(papers.previous);
}

/// Adds the seated among `linked`, and as many others as there are `free` seats for.
void add_candidates(std::vector<NodeId>& found, const std::vector<NodeId>& linked,
                    const LeasePapers& papers, std::ptrdiff_t free,
                    const std::function<bool(NodeId)>& may_know) {
  for (const NodeId node : linked) {
    if (is_counted(papers, node)) {
      found.push_back(node);
    } else if (free > 0 && may_know(node)) {
      found.push_back(node);
      --free;
    }
  }
}

/// A large set has many more edges than seats, so this goes by the seats.
void add_seated(std::vector<NodeId>& found, const std::vector<NodeId>& linked,
                const std::vector<Seat>& seats) {
  for (const Seat seat : seats) {
    const auto node = std::ranges::lower_bound(linked, seat, {}, seat_of);
    if (node != linked.end() && seat_of(*node) == seat && std::ranges::count(found, *node) == 0)
      found.push_back(*node);
  }
}

}  // namespace

bool RollCall::has_taker(LocalTime since) const {
  return std::ranges::any_of(voters_, [&](const auto& entry) {
    return entry.second.routed_at >= since &&
           std::ranges::binary_search(papers_.roll->body.edges, seat_of(entry.first));
  });
}

std::vector<NodeId> RollCall::wanted(LocalTime overdue, bool is_apart, const Caller& caller) const {
  std::vector<NodeId> found;
  const auto& [relays, edges] = caller.linked;
  if (is_apart) {
    for (const auto* roll : {&papers_.roll, &papers_.previous}) {
      if (!*roll) continue;
      add_seated(found, relays, (*roll)->body.relays);
      add_seated(found, edges, (*roll)->body.edges);
    }
    return found;
  }
  const std::ptrdiff_t relay_seats = papers_.roll ? std::ssize(papers_.roll->body.relays) : 0;
  const std::ptrdiff_t seats = papers_.roll ? std::ssize(papers_.roll->body) : 0;
  add_candidates(found, relays, papers_, std::ptrdiff_t{Candidates::kMostRelays} - relay_seats,
                 [](NodeId /*relay*/) { return true; });
  if (relay_seats < 2) {
    add_candidates(found, edges, papers_, std::ptrdiff_t{Candidates::kSeats} - seats,
                   caller.may_know);
  } else if (relay_seats % 2 == 0 && seats == relay_seats) {
    add_candidates(found, edges, papers_, kAskedToBreakTies, caller.may_know);
  } else if (relay_seats % 2 == 0 && !has_taker(overdue)) {
    const size_t most = found.size() + 1;
    add_seated(found, edges, papers_.roll->body.edges);
    found.resize(std::min(found.size(), most));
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
  for (const NodeId node : wanted(overdue, call.is_apart, caller)) {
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
