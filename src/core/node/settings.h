#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/link/links.h"

namespace lockstep {

/// What an operator tells a node. Its name and role are in its credentials.
struct NodeSettings {
  std::string region;
  /// Edges that hand the feed to the same decoders share a name. An edge without one is a site of
  /// its own.
  std::optional<std::string> site;
  /// Relays or sources to contact first; one running relay is enough to learn the rest.
  std::vector<Address> join;
  /// Where others reach this relay or source, if not at the address that its packets come from.
  std::optional<Address> public_address;
  /// Bits a second, IP headers included.
  std::optional<double> uplink_bps;
  std::optional<double> downlink_bps;
  /// One to kMaxLines. A line's own rates apply within the two above, which are the whole host's.
  std::vector<LineSettings> lines{LineSettings{}};
  bool trusted_clock = false;
};

/// What an operator tells a node of one feed.
struct FeedSettings {
  /// Empty for the feed that bears the set's name.
  std::string name;
  /// A relay has it open only because it was asked for it.
  bool on_demand = false;
  /// A relay's file lists no feeds, so it takes the set to have one of its own name.
  bool presumed = false;

  // Only a source reads the rest.
  Duration latency = 1200ms;
  Duration encoder_delay{};
  /// The largest IP packet of the feed.
  size_t packet_bytes = kDefaultPacketBytes;
  /// Lets the other source lead when both start together.
  bool standby = false;
  /// The operator has given `encoder_delay`, so the same pictures from another muxer do not lag
  /// unseen.
  bool is_delay_stated = false;

  bool operator==(const FeedSettings&) const = default;
};

}  // namespace lockstep
