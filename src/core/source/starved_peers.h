#pragma once

// A source that gets no frames may itself be the one that is cut off. If it led then, it would
// come back with a higher epoch and unseat a leader that had been serving everyone. Only other
// nodes can tell it otherwise, by hearing it while they get no new frames either.

#include <map>

#include "core/feed/feed.h"

namespace lockstep {

/// What a probe or an offer tells of its sender.
struct PeerNews {
  NodeId from{};
  Role role = Role::kEdge;
  Frontier frontier;
  /// When this node sent the newest thing that the sender is known to have received.
  LocalTime heard_us_at = kLongAgo;
};

/// A node that wants the feed asks for it at least this often, and frames come more often still.
inline constexpr Duration kNewsInterval = 100ms;
/// No loss of packets explains a silence this long, and it is time enough to reach a leader by way
/// of a relay if only the direct path has failed.
inline constexpr Duration kSilence = 260ms;
/// For an answer from the far side of the world, handshake included.
inline constexpr Duration kLongestAnswer = 1s;

class StarvedPeers {
 public:
  /// An edge probes a server that it does not need once a second.
  static constexpr Duration kIdleNewsInterval = 1300ms;

  /// `known`: the newest capture time that this node holds, or knows a server to hold.
  void hear(LocalTime now, const PeerNews& news, FeedTime known);
  void forget(NodeId node) { progress_.erase(node); }

  /// Whether this source is in touch now, and a starved node has heard it since `moment`.
  [[nodiscard]] bool have_heard_us(LocalTime now, LocalTime moment) const;
  /// Whether most relays, or without any most edges, have said since `moment` that they lack much
  /// of the leader's stream. A leader on a thin line goes on sending, so this is all that shows it.
  [[nodiscard]] bool do_most_lack_much(LocalTime now, LocalTime moment) const;
  /// When a relay last said that it has had the leader's stream nearly whole for some seconds.
  [[nodiscard]] LocalTime relay_was_fed_at() const { return relay_was_fed_at_; }
  /// Whether any node has heard it just now, starved or not.
  [[nodiscard]] bool is_heard(LocalTime now) const { return now < anyone_heard_us_at_ + kSilence; }
  /// Whether `node` has long heard nothing from this source, though others have. It takes no orders
  /// then, so whatever frames it says that it has are of no use on this side of the fault.
  [[nodiscard]] bool is_deaf(NodeId node) const;
  /// Whether some edge's latest news shows it getting frames beyond those known.
  [[nodiscard]] bool is_any_edge_fed(LocalTime now) const;
  /// Whether this source hears of no server, and of at most one edge that has ever had a frame.
  [[nodiscard]] bool is_one_edge() const;
  [[nodiscard]] std::optional<LocalTime> first_heard_at() const { return first_heard_at_; }

 private:
  struct Progress {
    FeedTime capture{};
    LocalTime rose_at = kLongAgo;
    bool is_fed_edge = false;
    Role role = Role::kEdge;
    /// By its latest word. Nothing if it draws no symbols.
    std::optional<bool> lacks_much;
    Epoch fed_in = 0;
    LocalTime lacked_at = kLongAgo;
    LocalTime heard_at = kLongAgo;
    LocalTime heard_us_at = kLongAgo;
  };

  /// The latest unbroken run of news, from anyone.
  struct Contact {
    LocalTime since;
    LocalTime until;
  };

  std::map<NodeId, Progress> progress_;
  std::optional<LocalTime> first_heard_at_;
  std::optional<Contact> contact_;
  LocalTime heard_us_at_ = kLongAgo;
  LocalTime relay_was_fed_at_ = kLongAgo;
  LocalTime anyone_heard_us_at_ = kLongAgo;
  /// Before this, nobody had heard this source for a while, so the fault may have been its own.
  LocalTime heard_again_at_ = kLongAgo;
};

}  // namespace lockstep
