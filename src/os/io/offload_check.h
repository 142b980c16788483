#pragma once

// Segmentation offload makes a write several times cheaper, but some drivers accept a run of
// datagrams and lose it, and a decoder never says so. So an output uses it only where that cannot
// happen: the kernel cuts the run up before any driver sees it, or the run stays on this host and
// one has been seen to arrive. No shaper may be in the way either.
// journal/keyframes-together.md has the figures.

#include <atomic>

#include "os/io/place.h"
#include "os/io/shaper_watch.h"

namespace lockstep::io {

class OffloadCheck {
 public:
  explicit OffloadCheck(const Place& place) : place_(place) { review(); }

  /// Any thread may ask.
  [[nodiscard]] bool is_safe() const { return is_safe_; }
  /// Heeds a new shaper, and checks again if the route has moved. It may block for a moment.
  void review();

 private:
  Place place_;
  /// The index of the interface that was checked, or 0.
  int interface_ = 0;
  std::shared_ptr<ShaperWatch> shapers_;
  std::atomic<bool> is_safe_ = false;
};

}  // namespace lockstep::io
