#pragma once

// A node of 0.4.0 cannot borrow a clock, so a feed keeps its own while it has such a node. Each of
// them probes its supplier, so some newer node always hears one, and tells the leading source.
//
// All that serves only 0.4.0's clocks is this class, ClockProbe::kCanBorrow and
// ClockMessage::kOldNode.

#include "core/base/codec.h"
#include "core/clock/messages.h"

namespace lockstep {

class OldNodes {
 public:
  /// The leading source has heard of any such node within this time.
  static constexpr Duration kShowWithin = 3s;

  explicit OldNodes(Router& router) : router_(router) {}

  void handle_probe(LocalTime now, const ClockProbe& probe) {
    if ((probe.flags & ClockProbe::kCanBorrow) != 0) return;
    heard_at_ = now;
    if (now < next_telling_) return;
    next_telling_ = now + kTellEvery;
    router_.send_to_source(now, encode(ClockMessage::kOldNode));
  }
  void handle_from_node(LocalTime now, ByteView message) {
    if (static_cast<ClockMessage>(message[0]) == ClockMessage::kOldNode) heard_at_ = now;
  }
  [[nodiscard]] bool are_present(LocalTime now) const { return now < heard_at_ + kStayFor; }

 private:
  static constexpr Duration kTellEvery = 300ms;
  /// Through a restart of the last one.
  static constexpr Duration kStayFor = 30s;

  Router& router_;
  LocalTime heard_at_ = kLongAgo;
  LocalTime next_telling_ = kLongAgo;
};

}  // namespace lockstep
