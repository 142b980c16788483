#pragma once

#include "core/tree/scout.h"

namespace lockstep {

/// Shares a node's stated downlink among the servers that it asks.
///
/// Each server paces only itself. Told of the whole link, two of them would overflow it, and the
/// node would take that loss for its parent's and ask yet another.
class Downlink {
 public:
  explicit Downlink(const TreeContext& context) : context_(context) {}

  /// Sets each candidate's `downlink_bps`. The parent comes first, and the others get what it
  /// leaves.
  void share(LocalTime now, Scout::Candidates& candidates, const Candidate* parent);
  /// Whether `server` was left more than a token share.
  [[nodiscard]] bool has_room_for(const Candidate& server) const;

 private:
  const TreeContext& context_;
  RateMeter received_;
  std::uint64_t bytes_counted_ = 0;
};

}  // namespace lockstep
