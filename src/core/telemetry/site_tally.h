// The running count of what a site has delivered. A frame that one host missed is the site's loss
// only once every host that is still heard has accounted for it, so entries wait here until then.
#pragma once

#include <map>

#include "core/telemetry/coverage.h"

namespace lockstep {

class SiteTally {
 public:
  /// An entry of played or missed frames, from one boot of one host.
  void add(NodeId host, std::uint32_t boot, const Entry& entry);
  /// Counts the frames captured before `until`, and returns the site's gaps among them. Unless
  /// `is_all`, some host has more to come, and the last moment is left for later.
  std::vector<Entry> settle(UtcTime until, bool is_all);

  [[nodiscard]] std::uint64_t played() const { return played_; }
  [[nodiscard]] std::uint64_t missed() const { return missed_; }

 private:
  /// For each host, by boot. Two boots overlap if two hosts share a key.
  std::map<NodeId, std::map<std::uint32_t, Coverage>> waiting_;
  UtcTime settled_until_{};
  /// The newest frames that have been counted, in order of time.
  std::vector<Entry> counted_;
  std::uint64_t played_ = 0;
  std::uint64_t missed_ = 0;
};

}  // namespace lockstep
