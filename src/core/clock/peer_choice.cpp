#include "core/clock/peer_choice.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

constexpr size_t kMostSources = 2;
constexpr size_t kNearRelays = 3;
constexpr size_t kRelaysOfEdge = 5;
constexpr size_t kRelaysOfServer = 8;
constexpr Duration kWaitForEdges = 6s;

}  // namespace

PeerChoice::PeerChoice(std::string region, FeedLinks& links, const Router& router,
                       Neighbours& neighbours, EventSink& events)
    : region_(std::move(region)),
      links_(links),
      router_(router),
      neighbours_(neighbours),
      events_(events),
      id_(links.credentials().certificate.id()),
      role_(links.credentials().certificate.role) {}

void PeerChoice::go_on_from(const PeerChoice& other) {
  roster_ = other.roster_;
  reaches_edges_ = other.reaches_edges_;
  servers_only_ = other.servers_only_;
  edges_missed_since_ = other.edges_missed_since_;
}

void PeerChoice::choose(LocalTime now) {
  review_reach(now);
  Roster contacts = choose_servers(now);
  contacts.insert(contacts.end(), roster_.begin(), roster_.end());

  std::vector<NodeId> chosen;
  for (const Contact& contact : contacts) {
    chosen.push_back(contact.id);
    // A peer that has opened the link itself may be at an address that only it can keep open.
    const Peer* peer = links_.find(contact.id);
    const bool alive = peer != nullptr && now - peer->last_heard < kUnheardAfter / 2;
    links_.dial(now, alive ? peer->address : contact.address, Urgency::kBackground);
  }
  // The one link that is sure to work, for a node behind a strict firewall.
  if (const auto parent = router_.parent()) chosen.push_back(*parent);
  neighbours_.choose(now, std::move(chosen));
}

void PeerChoice::review_reach(LocalTime now) {
  const auto [servers, edges] = neighbours_.live_links(now);
  reaches_edges_ = edges > 0;
  // Silence from all sides says nothing about edges in particular.
  const bool is_cut_off = servers == 0 && !servers_only_;
  if (roster_.empty() || edges > 0 || is_cut_off) edges_missed_since_ = now;
  // A new leader's first roster is empty, which says nothing of what can be reached.
  if (servers == 0 || role_ != Role::kEdge || (servers_only_ && edges == 0)) return;
  const bool servers_only = now - edges_missed_since_ >= kWaitForEdges;
  if (std::exchange(servers_only_, servers_only) == servers_only) return;
  if (servers_only) {
    events_.report({Severity::kWarning, "clock_servers_only",
                    "no other edge can be reached, so the clock is set from relays and sources "
                    "alone, which is less exact; let UDP pass between the edges to mend that"});
  } else {
    events_.report({Severity::kInfo, "clock_mesh", "other edges can be reached again"});
  }
}

Roster PeerChoice::choose_servers(LocalTime now) const {
  std::vector<const Router::Server*> ranked;
  for (const Router::Server& server : router_.servers()) {
    if (server.id != id_) ranked.push_back(&server);
  }
  std::ranges::sort(ranked, {},
                    [&](const Router::Server* server) { return rank(id_, server->id); });

  Roster chosen;
  const auto fill_to = [&](size_t count, auto suits) {
    for (const Router::Server* server : ranked) {
      if (chosen.size() >= count) return;
      if (suits(*server) && std::ranges::find(chosen, server->id, &Contact::id) == chosen.end()) {
        chosen.push_back({server->id, server->address});
      }
    }
  };
  const auto is_relay = [](const Router::Server& server) { return server.role == Role::kRelay; };
  const size_t relays = role_ == Role::kEdge ? kRelaysOfEdge : kRelaysOfServer;
  fill_to(kNearRelays, [&](const auto& one) { return is_relay(one) && one.region == region_; });
  fill_to(relays, [&](const auto& one) { return is_relay(one) && one.region != region_; });
  fill_to(relays, is_relay);
  if (role_ != Role::kEdge || chosen.size() < (reaches_edges_ ? kNearRelays : relays)) {
    fill_to(chosen.size() + kMostSources, [&](const auto& one) { return !is_relay(one); });
  }
  // A source that restarts takes the time from those who remember its paths.
  fill_to(chosen.size() + kMostSources,
          [&](const auto& one) { return !is_relay(one) && neighbours_.misses(now, one.id); });
  return chosen;
}

}  // namespace lockstep
