#include "app/plan/joins.h"

#include <algorithm>
#include <span>

#include "core/crypto/primitives.h"

namespace lockstep {
namespace {

/// With four lines each, these still fit in a `join`.
constexpr size_t kRelays = 6;
constexpr size_t kSources = 8;
/// An edge leaves the sources alone if it has this many relays to call.
constexpr size_t kEnoughRelays = 3;

using Hosts = std::vector<const PlannedHost*>;

Hosts others_in_role(const PlannedHost& host, const std::vector<PlannedHost>& hosts, Role role) {
  std::map<Digest, const PlannedHost*> ranked;
  for (const PlannedHost& other : hosts) {
    if (&other == &host || other.role != role) continue;
    const std::string names = host.name + " " + other.name;
    ranked[digest_of(bytes_of(names))] = &other;
  }
  Hosts others;
  for (const auto& [rank, other] : ranked) others.push_back(other);
  return others;
}

void keep_first(Hosts& hosts, size_t count) {
  hosts.resize(std::min(hosts.size(), count));
  std::ranges::sort(hosts, {}, &PlannedHost::name);
}

}  // namespace

std::vector<HostPort> choose_joins(const PlannedHost& host, const std::vector<PlannedHost>& hosts) {
  Hosts relays = others_in_role(host, hosts, Role::kRelay);
  const auto is_near = [&](const PlannedHost* other) { return other->region == host.region; };
  std::ranges::stable_partition(relays, is_near);
  std::ranges::stable_partition(std::span(relays).subspan(std::min(relays.size(), kRelays / 2)),
                                std::not_fn(is_near));
  keep_first(relays, kRelays);

  Hosts servers = others_in_role(host, hosts, Role::kSource);
  std::ranges::stable_partition(servers, [&](const PlannedHost* source) {
    return std::ranges::find_first_of(source->feeds, host.feeds) != source->feeds.end();
  });
  keep_first(servers, host.role == Role::kEdge && relays.size() >= kEnoughRelays ? 0 : kSources);
  std::ranges::copy(relays, std::back_inserter(servers));

  std::vector<HostPort> joins;
  for (const PlannedHost* server : servers) {
    std::ranges::copy(server->addresses, std::back_inserter(joins));
  }
  return joins;
}

}  // namespace lockstep
