#include "core/lease/candidates.h"

#include "core/base/random.h"

namespace lockstep {
namespace {

/// A voter votes once a second at least.
constexpr Duration kVoteOverdue = 1200ms;
constexpr Duration kVoterGone = 3500ms;
/// The nodes of a large set report seldom.
constexpr Duration kMuteGone = 10s;

std::pair<std::uint64_t, Seat> rank_of(Seat seat) {
  return {mix(static_cast<std::uint64_t>(seat)), seat};
}

}  // namespace

void Candidates::start_from(LocalTime now, const LeaseRoll* roll) {
  relays_.clear();
  edges_.clear();
  if (roll == nullptr) return;
  for (const Seat seat : roll->relays) relays_[rank_of(seat)] = {.heard_at = now, .votes = true};
  for (const Seat seat : roll->edges) edges_[rank_of(seat)] = {.heard_at = now, .votes = true};
}

void Candidates::hear(LocalTime now, NodeId node, Role role, bool has_voted) {
  Candidate& candidate = (role == Role::kRelay ? relays_ : edges_)[rank_of(seat_of(node))];
  if (has_voted || !candidate.votes) candidate = {node, now, has_voted};
  candidate.id = node;
  candidate.has_lapsed = now > candidate.heard_at + kVoteOverdue;
  if (relays_.size() > kMostRelays) relays_.erase(std::prev(relays_.end()));
  if (relays_.size() + edges_.size() > kSeats) edges_.erase(std::prev(edges_.end()));
}

void Candidates::forget_silent(LocalTime now) {
  for (Ranks* ranks : {&relays_, &edges_}) {
    std::erase_if(*ranks, [now](const auto& entry) {
      return now > entry.second.heard_at + (entry.second.votes ? kVoterGone : kMuteGone);
    });
  }
}

std::vector<NodeId> Candidates::to_invite(const LeasePapers& papers) const {
  const auto is_newly_seated = [&](Seat seat) {
    return papers.previous && !papers.previous->body.seats(seat) && papers.roll->body.seats(seat);
  };
  std::vector<NodeId> found;
  for (const Ranks* ranks : {&relays_, &edges_}) {
    for (const auto& [rank, candidate] : *ranks) {
      if (!candidate.votes || candidate.has_lapsed || is_newly_seated(rank.second))
        found.push_back(candidate.id);
    }
  }
  return found;
}

void Candidates::fill(LeaseRoll& roll) const {
  const auto seats_of = [](const Ranks& ranks) {
    std::vector<Seat> seats;
    for (const auto& [rank, candidate] : ranks) {
      if (candidate.votes) seats.push_back(rank.second);
    }
    std::ranges::sort(seats);
    return seats;
  };
  roll.relays = seats_of(relays_);
  roll.edges = seats_of(edges_);
}

}  // namespace lockstep
