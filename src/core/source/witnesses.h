#pragma once

#include <map>

#include "core/feed/feed.h"

namespace lockstep {

/// What a probe or an offer tells of its sender.
struct Word {
  NodeId from{};
  Role role = Role::kEdge;
  Frontier frontier;
  /// When this node sent the newest thing that the sender is known to have received.
  LocalTime heard_us_at = kLongAgo;
};

/// A source that gets no frames may itself be the one that is cut off. Only other nodes can tell it
/// otherwise: a witness is a node that hears this source, and has no new frames either.
class Witnesses {
 public:
  /// An edge probes a server that it does not need once a second.
  static constexpr Duration kBetweenWords = 1300ms;

  /// `known`: the newest capture time that this node holds, or knows a server to hold.
  void hear(LocalTime now, const Word& word, FeedTime known);
  void forget(NodeId node) { progress_.erase(node); }

  /// Whether this source is in touch now, and a witness has heard it since `moment`.
  [[nodiscard]] bool confirm(LocalTime now, LocalTime moment) const;
  /// Whether some edge's latest word shows it getting frames beyond those known.
  [[nodiscard]] bool is_any_edge_fed(LocalTime now) const;
  /// Whether one edge is all that this source hears of.
  [[nodiscard]] bool is_one_edge() const;

 private:
  struct Progress {
    FeedTime capture{};
    LocalTime rose_at = kLongAgo;
    bool is_fed_edge = false;
    bool is_edge = false;
  };

  std::map<NodeId, Progress> progress_;
  /// The latest unbroken run of words, from anyone.
  LocalTime first_word_at_ = kNever;
  LocalTime last_word_at_ = kLongAgo;
  LocalTime witnessed_at_ = kLongAgo;
};

}  // namespace lockstep
