// The inboxes that wait for the collectors' thread. However far that thread falls behind, they take
// room for each desk and for each entry of the record, and none for each tick.
#pragma once

#include <unordered_map>

#include "core/telemetry/collector.h"

namespace lockstep {

class InboxQueue {
 public:
  /// Names one opening of one feed.
  enum class Desk : std::uint64_t { kNone = 0 };
  /// Beyond this many, a desk's inbox joins its last one.
  static constexpr size_t kMostApart = 1024;

  void add(Desk desk, Inbox inbox);
  /// Leaves `later` empty.
  void take(InboxQueue& later);

  [[nodiscard]] bool empty() const { return inboxes_.empty(); }
  /// Each desk's are in order.
  [[nodiscard]] std::span<std::pair<Desk, Inbox>> all() { return inboxes_; }

 private:
  std::vector<std::pair<Desk, Inbox>> inboxes_;
  /// The place of each desk's newest, among those beyond kMostApart.
  std::unordered_map<Desk, size_t> newest_;
};

}  // namespace lockstep
