#pragma once

// The checker holds every host to the deadline by itself. A decoder that merges two hosts takes
// whichever copy comes first, so one late host does it no harm. These figures show what it saw.

#include <map>
#include <unordered_map>

#include "lab/check/report.h"
#include "lab/check/sighting.h"
#include "lab/world/world.h"

namespace lockstep::lab {

class SiteTiming {
 public:
  /// Before any output of it.
  void frame_sent(const Sighting& frame) { sent_.emplace(frame.hash, frame.first_byte); }
  /// `site` is the same for both hosts of a site.
  void frame_output(NodeIndex site, const Sighting& frame);

  /// Adds `sites_frames_late`, each site's counted from its own median delay as a host's are, and
  /// `sites_skew_max_ms`. They judge nothing.
  void add_figures(Report& report) const;

 private:
  /// From a frame's sending until a site had its first byte, and its last.
  struct Delays {
    Duration first_byte;
    Duration last_byte;
  };

  /// Frames are known by their hashes.
  std::unordered_map<std::uint64_t, TrueTime> sent_;
  std::map<NodeIndex, std::unordered_map<std::uint64_t, Delays>> sites_;
};

}  // namespace lockstep::lab
