#pragma once

#include "core/account/entry.h"
#include "core/telemetry/roll.h"

namespace lockstep {

/// A time in which no leader watched the feed.
struct Absence {
  enum class Kind : std::uint8_t {
    /// This leader was.
    kFrozen,
    /// It begins with the last leader's last word, as the running nodes heard it.
    kUnled,
    /// No node knew of a leader. It begins with an older word from the disk, or else at zero.
    kNewTimeline,
  };

  Kind kind = Kind::kFrozen;
  Span dates;
  Dating dating;
};

/// Where the node stands as it collects.
struct Viewpoint {
  LocalTime now{};
  /// Zero if it is unknown.
  UtcTime date{};
  Dating dating;
  Duration latency{};
  std::string feed;
  NodeId self{};
  Role role = Role::kEdge;
  std::optional<NodeId> leader;
  /// How many feeds the host has open.
  size_t feeds = 1;
  /// This is its last turn, as the host runs on without the feed.
  bool is_leaving = false;
  Roll roll;
  /// It has ended in this turn.
  std::optional<Absence> absence;

  [[nodiscard]] bool has_date() const { return date > UtcTime{}; }
  [[nodiscard]] FeedTime feed_now() const { return FeedTime{date - UtcTime{dating.offset}}; }
  [[nodiscard]] bool leads() const { return leader == self; }
  [[nodiscard]] LogPlace place_in_log() const;
  /// The capture times around `date` that an edge has a right to.
  /// A timed right ends with the frame that is due so `early` before its end.
  [[nodiscard]] std::vector<Span> periods_of(const std::string& edge, Duration early) const;
};

/// Whether it publishes the feed, or takes it.
bool takes_part(const Rights::Host& host, const std::string& feed);

}  // namespace lockstep
