// A node's status is too large to send up every two seconds. A summary is the part that the wall
// and the metrics need, cut to fit one packet, so that each arrives whole or not at all.
#pragma once

#include <functional>

#include "core/base/delivery.h"
#include "core/base/taker_name.h"
#include "core/node/status.h"

namespace lockstep {

enum class Farewell : std::uint8_t {
  /// The process was told to stop.
  kStopped,
  /// It runs on without this feed, as a relay does when nobody wants it.
  kLeft,
};

/// The part of a node's status that it tells the sources.
struct NodeSummary {
  std::string name;
  std::string region;
  /// Of an edge that was given one.
  std::string given_site;
  Role role = Role::kEdge;
  NodeState state = NodeState::kStarting;
  /// Set in the node's last word on this feed.
  std::optional<Farewell> farewell;
  /// An edge that plays, with no output that takes the frames.
  bool delivers_nothing = false;
  /// Its links have found another host with its key.
  bool key_shared = false;
  UtcTime key_issued{};
  UtcTime key_expires{};

  std::vector<SupplierStatus> suppliers;
  std::optional<PathStatus> parent;
  std::optional<PathStatus> backup;
  bool survives_parent_death = false;
  std::uint32_t failovers = 0;
  std::uint32_t children = 0;
  std::optional<std::uint32_t> spare_children;
  std::optional<std::uint32_t> viewers;

  std::uint32_t stalls = 0;
  std::optional<Duration> time_to_spare;
  std::optional<Duration> lowest_latency;
  ClockStatus clock;
  /// Empty for a node with one line.
  std::vector<LineStatus> lines;
  /// Of a source's input.
  std::vector<LegStatus> legs;
  /// What has lately been wrong with the stream that a source is given, such as "3 damaged frames".
  std::string input_faults;
  std::vector<std::string> troubles;
  std::string version;
  /// Of a taker.
  std::optional<LastMile> last_mile;
  /// Of an edge with a channel: the feed that it carries now, or empty while it is silent.
  std::optional<std::string> channel;
  /// As in a NodeStatus.
  std::optional<std::string> why_cold;

  /// Empty unless it is an edge.
  [[nodiscard]] std::string site() const {
    return role != Role::kEdge ? "" : given_site.empty() ? name : given_site;
  }

  static auto fields(auto& self) {
    return std::tie(self.name, self.region, self.given_site, self.role, self.state, self.farewell,
                    self.delivers_nothing, self.key_shared, self.key_issued, self.key_expires,
                    self.suppliers, self.parent, self.backup, self.survives_parent_death,
                    self.failovers, self.children, self.spare_children, self.viewers, self.stalls,
                    self.time_to_spare, self.lowest_latency, self.clock, self.lines, self.legs,
                    self.input_faults, self.troubles, self.version, self.last_mile, self.channel,
                    self.why_cold);
  }
};

/// Always fits in a routed message.
NodeSummary summarize(const NodeStatus& status, std::string_view input_faults = {},
                      const std::function<void(NodeSummary&)>& amend = {});

/// At most `limit` bytes of `text`, cut between characters.
std::string shorten(std::string_view text, size_t limit);

}  // namespace lockstep
