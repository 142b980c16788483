// How a link with several paths looks after them. A link with one has no choice to make, so none
// of this runs and nothing is sent for it.

#include <algorithm>

#include "core/link/link.h"

namespace lockstep {
namespace {

/// Checks stop this long after the link was last wanted, or they would keep it up for ever.
constexpr Duration kWantedFor = 5s;
/// While messages go over the main path, this sets how soon its death is noticed.
constexpr Duration kBusyCheckInterval = 60ms;
/// Often enough to hold a NAT's mapping open, and to know that a spare is there.
constexpr Duration kIdleCheckInterval = 2s;
constexpr Duration kOpeningInterval = 100ms;

}  // namespace

void Link::tend_paths(LocalTime now) {
  if (now < dialled_at + kWantedFor) open_paths(now);
  if (now < std::max(dialled_at, used_at_) + kWantedFor) check_paths(now);
  choose_main_path(now);
}

void Link::try_afresh(LineIndex line) {
  openings_ = fresh_openings();
  for (PathState& path : paths_) {
    if (path.id.line == line && !path.is_open()) path.address.forget_challenges();
  }
}

void Link::open_paths(LocalTime now) {
  const auto works = [now](const PathState& path) { return path.works(now); };
  if (std::ranges::all_of(paths_, works) || now < opened_at_ + kOpeningInterval ||
      !openings_.allow(now)) {
    return;
  }
  opened_at_ = now;
  // Asked again each time, because a line that is dead may come back at another address.
  if (peer.lines.count > 1)
    reply(*sending_, main_->id, encode_message(wire::MessageType::kAskAddresses));
  for (PathState& path : paths_) {
    if (works(path)) continue;
    const std::optional<Address>& claimed = claimed_addresses.of_line[path.id.peer_line];
    if (claimed && is_worth_trying(*claimed, peer.address))
      challenge(now, *sending_, path, *claimed);
    for (const PathState& other : paths_) {
      const std::optional<Address>& address = other.address.proved();
      if (address && other.id.peer_line == path.id.peer_line) {
        challenge(now, *sending_, path, *address);
      }
    }
  }
}

void Link::check_paths(LocalTime now) {
  const bool main_failed = !main_->works(now);
  for (PathState& path : paths_) {
    const bool busy = &path == main_ ? main_used_at_ >= path.checks.sent_at() : main_failed;
    if (path.is_open() && path.checks.is_due(now, busy ? kBusyCheckInterval : kIdleCheckInterval)) {
      path.checks.note_sent(now);
      reply(*sending_, path.id, encode_message(wire::MessageType::kCheck, wire::Check{now}));
    }
  }
}

void Link::choose_main_path(LocalTime now) {
  const auto cost = [this](const PathState& path) {
    return int{endpoint_.lines[path.id.line].costly} + int{peer.lines.is_costly(path.id.peer_line)};
  };
  // Either line of a failed path may be the dead one, so a path that shares one is in doubt until
  // it has answered since.
  const auto doubt = [&](const PathState& path) {
    int shared = 0;
    for (const PathState& failed : paths_) {
      if (failed.checks.has_failed(now) &&
          path.checks.worked_at() < failed.checks.unanswered_since()) {
        shared +=
            int{failed.id.line == path.id.line} + int{failed.id.peer_line == path.id.peer_line};
      }
    }
    return shared;
  };
  const bool main_works = main_->works(now);
  if (main_works && cost(*main_) == 0) return;
  PathState& best = *std::ranges::min_element(paths_, {}, [&](const PathState& path) {
    return std::tuple(!path.works(now), doubt(path), cost(path), path.checks.round_trip());
  });
  if (best.works(now) && (!main_works || (doubt(best) == 0 && cost(best) < cost(*main_)))) {
    set_main(best);
  }
}

}  // namespace lockstep
