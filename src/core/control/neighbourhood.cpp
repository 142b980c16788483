#include "core/control/neighbourhood.h"

namespace lockstep {
namespace {

/// A peer's date is late by its handshake's time on the way.
constexpr Duration kSameDate = 2s;

}  // namespace

void Neighbourhood::reach(LocalTime now, NodeId server, const Address& hint) const {
  if (server == own().id()) return;
  const Peer* peer = links.find(server);
  if (peer != nullptr && now <= peer->last_heard + kSilence) return;
  const std::span<const Router::Server> listed = hooks.servers();
  const auto found = std::ranges::find(listed, server, &Router::Server::id);
  const Address& address = found != listed.end() ? found->address
                           : peer != nullptr     ? peer->address
                                                 : hint;
  if (address.port != 0) links.dial(now, address, Urgency::kBackground);
}

UtcTime Neighbourhood::date(LocalTime now) const {
  if (const std::optional<UtcTime> signed_date = hooks.signed_date(now)) return *signed_date;
  const UtcTime own_date = host_date + (now - date_at);
  std::vector<UtcTime> dates = links.peer_dates(now);
  dates.push_back(own_date);
  std::ranges::sort(dates);
  const UtcTime of_most = dates[(dates.size() - 1) / 2];
  return abs(own_date - of_most) < kSameDate ? own_date : of_most;
}

}  // namespace lockstep
