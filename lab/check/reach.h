#pragma once

// Whether any design could have brought a frame to an edge in time.
//
// It finds the earliest arrival over every chain of sources, relays and lines, for a courier that
// knows all faults beforehand, waits wherever that helps, and meets no queue and no random loss.
// So "too late" is a proof, while a little time to spare promises nothing.

#include "lab/check/record.h"

namespace lockstep::lab {

class Reach {
 public:
  explicit Reach(const Record& record) : record_(record), world_(*record.world) {}

  /// How long before its deadline the frame could have been at `edge`. Nothing if it could not, or
  /// if the edge stood still for all of the frame's window. Rising slots are the quickest to ask.
  [[nodiscard]] std::optional<Duration> time_to_spare(NodeIndex edge, size_t slot);

 private:
  void spread(size_t slot);
  [[nodiscard]] TrueTime arrival(NodeIndex from, NodeIndex to);
  [[nodiscard]] TrueTime arrival_by(NodeLine from, NodeLine to);
  /// The end of what keeps a packet that leaves at `departure` from arriving; or `departure`.
  [[nodiscard]] TrueTime held_until(NodeLine from, NodeLine to, TrueTime departure, Duration delay);

  const Record& record_;
  const World& world_;
  /// The times at which a path loses everything, by the keys of its ends.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::vector<std::pair<TrueTime, TrueTime>>>
      blackouts_;

  // Of the slot last asked about.
  std::optional<size_t> slot_;
  TrueTime latest_{};
  std::vector<const Fault*> faults_;
  /// When each source and relay could first have had the frame.
  std::vector<TrueTime> held_from_;
};

}  // namespace lockstep::lab
