#pragma once

#include "core/tree/children.h"

namespace lockstep {

/// Sends to a server's children, within its stated uplink.
class Uplink {
 public:
  explicit Uplink(TreeContext& context) : context_(context) {}

  /// Sends what is due. Reorders `children`, so that each has its turn at being first.
  void send(LocalTime now, std::vector<Child*>& children);
  /// A relay looks at its children only when told to, or when one of their timers is due.
  void send_by(LocalTime time) { next_wake_ = std::min(next_wake_, time); }
  [[nodiscard]] LocalTime next_wake() const { return next_wake_; }
  [[nodiscard]] const SendCounters& counters() const { return counters_; }

 private:
  void share(const SendTurn& turn, std::vector<Child*>& children);

  TreeContext& context_;
  TokenBucket bucket_;
  std::uint64_t bytes_charged_ = 0;
  /// How many children had a share in the last turn.
  size_t reached_ = 0;
  FeedTime newest_capture_{};
  LocalTime flowed_at_ = kLongAgo;
  SendCounters counters_;
  LocalTime next_wake_ = kNever;
};

}  // namespace lockstep
