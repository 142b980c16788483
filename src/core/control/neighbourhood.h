#pragma once

// What the parts of a Control share: the ways to its peers, and what is known of them.

#include "core/base/host_name.h"
#include "core/control/aside.h"
#include "core/control/courier.h"
#include "core/control/gossip.h"
#include "core/control/rights_file.h"
#include "core/link/router.h"

namespace lockstep {

/// By feed, the shortest latency that its encoder_delay leaves room for.
using LeastLatencies = std::vector<std::tuple<std::string, Duration>>;

/// What a Control needs to know from the host's feeds. Any of them may be left empty.
struct ControlHooks {
  /// Called whenever a policy may have changed.
  std::function<void()> obey = [] {};
  /// The set's relays and sources, as far as they are known.
  std::function<std::span<const Router::Server>()> servers = [] {
    return std::span<const Router::Server>();
  };
  /// The date that some feed's source has lately signed.
  std::function<std::optional<UtcTime>(LocalTime)> signed_date = [](LocalTime) {
    return std::nullopt;
  };
  /// Whether a source is heard now, if only through relays, and whether one that led is revoked.
  std::function<bool(LocalTime)> hears_source = [](LocalTime) { return false; };
  std::function<bool()> has_revoked_source = [] { return false; };
  /// At a source, for each feed that it publishes.
  std::function<LeastLatencies()> least_latencies = [] { return LeastLatencies(); };
};

struct Neighbourhood {
  /// Linked servers greet each other every second.
  static constexpr Duration kSilence = 2500ms;

  Links& links;
  Courier& courier;
  Gossip& gossip;
  const RevocationSet& revocations;
  const ControlHooks& hooks;
  EventSink& events;
  Aside& aside;
  /// This host's own, at `date_at`.
  UtcTime host_date{};
  LocalTime date_at{};

  [[nodiscard]] const Certificate& own() const { return links.credentials().certificate; }
  /// The linked servers that have been heard lately. A second host with one key is left out.
  [[nodiscard]] std::vector<const Peer*> live_servers(LocalTime now) const {
    std::vector<const Peer*> servers = links.peers();
    std::erase_if(servers, [now](const Peer* peer) {
      return peer->role() == Role::kEdge || now > peer->last_heard + kSilence ||
             key_name(peer->name()) != peer->name();
    });
    return servers;
  }
  /// Keeps up a link to a server for the next seconds.
  void reach(LocalTime now, NodeId server, const Address& hint = {}) const;
  /// The date that a source signs, or else that of most hosts. Of two it is the earlier.
  [[nodiscard]] UtcTime date(LocalTime now) const;
};

}  // namespace lockstep
