#include "app/program/tunnels.h"

#include <fmt/format.h>

#include "os/net/inheritance.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr const char* kMarker = "tunnels in use";

}  // namespace

Tunnels::Tunnels(const TunnelSettings& settings, const Address& udp_port, HelperThreads& helpers,
                 EventSink& events)
    : settings_(settings),
      helpers_(helpers),
      events_(events),
      client_(std::make_shared<TunnelClient>(settings, udp_port)),
      fallback_(has_inherited(kMarker) ? TcpFallback(local_now()) : TcpFallback()),
      failures_(settings.targets.size()) {
  if (const auto doors = client_->doors()) take_up(*doors);
}

Tunnels::~Tunnels() {
  helpers_.run([gone = std::move(client_)]() mutable { gone.reset(); });
}

std::optional<Address> Tunnels::door_for(LocalTime now, const Address& to) {
  const auto door = doors_.find(to);
  if (door == doors_.end() || !fallback_.goes_by_tunnel(now)) return std::nullopt;
  servers_[door->second] = to;
  return door->second;
}

std::optional<Address> Tunnels::note_arrival(LocalTime now, const Address& from) {
  if (const auto server = servers_.find(from); server != servers_.end()) {
    fallback_.note_heard_by_tunnel(now);
    return server->second;
  }
  if (doors_.contains(from)) fallback_.note_heard_by_udp(now);
  return std::nullopt;
}

void Tunnels::take_up(const std::vector<TunnelClient::Door>& doors) {
  doors_.clear();
  for (size_t index = 0; index < doors.size(); ++index) {
    const TunnelClient::Door& door = doors[index];
    for (const Address& server : door.stands_for) doors_.emplace(server, door.local);
    if (std::exchange(failures_[index], door.failure) == door.failure || door.failure.empty())
      continue;
    events_.report({Severity::kWarning, "tcp_failed",
                    fmt::format("cannot call {} over TCP: {}",
                                settings_.targets[index].by_tcp().to_string(), door.failure)});
  }
}

void Tunnels::review(LocalTime now) {
  if (const auto doors = client_->doors()) take_up(*doors);
  if (is_in_use() && !fallback_.is_in_use()) {
    marker_.reset();
    events_.report({Severity::kInfo, "on_udp", "UDP passes again, and replaces TCP"});
  } else if (!is_in_use() && fallback_.is_in_use() && fallback_.do_tunnels_work(now)) {
    try {
      marker_.emplace(Address::v4(0x7f000001, 0), /*shared=*/false, /*interface=*/0, kMarker);
    } catch (const std::system_error&) {
      // The host is out of descriptors for now.
      return;
    }
    events_.report({Severity::kWarning, "on_tcp", "no server answers by UDP, so TCP is used"});
  }
}

}  // namespace lockstep
