#include "core/clock/rosters.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr size_t kNear = 4;
constexpr size_t kFar = 4;
constexpr size_t kMatches = kNear + kFar;
constexpr size_t kMostMeasuredBy = 2 * kMatches;
constexpr Duration kGiveUpAfter = 60s;
constexpr int kDraws = 6;

bool matched(const Member& member, NodeId peer) {
  return std::ranges::find(member.matches, peer, &Member::Match::peer) != member.matches.end();
}

}  // namespace

Rosters::Rosters(Members& members, std::span<Member* const> present, Random& random)
    : members_(members), random_(random) {
  for (Member* member : present) {
    if (member->sender.role != Role::kEdge) continue;
    edges_.push_back(member);
    edges_by_region_[member->report().region].push_back(member);
  }
}

void Rosters::review(LocalTime now, Member& member, bool may_change) {
  if (member.sender.role == Role::kRelay) return;
  confirm(now, member);
  if (may_change) top_up(now, member);
}

void Rosters::confirm(LocalTime now, Member& member) {
  for (const LinkReport& link : member.report().links) {
    const auto match = std::ranges::find(member.matches, link.peer, &Member::Match::peer);
    if (match != member.matches.end()) {
      match->confirmed = now;
    } else if (const auto peer = members_.find(link.peer);
               peer != members_.end() && peer->second.sender.role == Role::kEdge &&
               member.matches.size() < kMatches) {
      // An earlier leader's match.
      ++peer->second.measured_by;
      member.matches.push_back({link.peer, now});
    }
  }
}

void Rosters::top_up(LocalTime now, Member& member) {
  size_t near = 0;
  std::erase_if(member.matches, [&](const Member::Match& match) {
    const auto peer = members_.find(match.peer);
    if (peer == members_.end() || now - match.confirmed > kGiveUpAfter) return true;
    near += peer->second.report().region == member.report().region ? 1 : 0;
    return false;
  });

  // A source is tied to the mesh best by short paths that the feed does not load.
  const std::vector<Member*>& neighbours = edges_by_region_[member.report().region];
  const bool one_region = neighbours.size() == edges_.size();
  const bool near_only = member.sender.role == Role::kSource && neighbours.size() >= kMatches;
  const size_t far = member.matches.size() - near;
  for (; near < (near_only ? kMatches : kNear); ++near) add_from(now, member, neighbours, true);
  if (near_only || one_region) return;
  for (size_t count = far; count < kFar; ++count) add_from(now, member, edges_, false);
}

void Rosters::add_from(LocalTime now, Member& member, std::span<Member* const> pool, bool near) {
  if (pool.empty() || member.matches.size() >= kMatches) return;
  Member* best = nullptr;
  for (int draw = 0; draw < kDraws; ++draw) {
    Member* peer = pool[random_.below(pool.size())];
    const bool suits = peer != &member && peer->measured_by < kMostMeasuredBy &&
                       near == (peer->report().region == member.report().region) &&
                       !matched(member, peer->sender.id) && !matched(*peer, member.sender.id);
    if (suits && (best == nullptr || peer->measured_by < best->measured_by)) best = peer;
  }
  if (best == nullptr) return;
  ++best->measured_by;
  member.matches.push_back({best->sender.id, now});
}

Roster Rosters::roster_of(const Member& member) const {
  Roster roster;
  for (const Member::Match& match : member.matches) {
    if (const auto peer = members_.find(match.peer); peer != members_.end()) {
      roster.push_back({match.peer, peer->second.sender.address});
    }
  }
  return roster;
}

}  // namespace lockstep
