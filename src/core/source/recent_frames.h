#pragma once

#include <deque>

#include "core/feed/signed_epoch.h"

namespace lockstep {

/// The frames that a source has lately published, from which its beacons are drawn.
class RecentFrames {
 public:
  struct Entry {
    FrameNumber number = 0;
    Seq first_seq = 0;
    FeedTime capture{};
    FeedTime deadline{};
    size_t bytes = 0;
    /// Besides those, which did not have to travel.
    size_t padding_bytes = 0;
  };

  void add(const Entry& entry) { entries_.push_back(entry); }
  void clear() { entries_.clear(); }

  /// Updates the rates in `beacon`, and its oldest frame if one of these is still to play.
  void describe(Beacon& beacon);

 private:
  std::deque<Entry> entries_;
};

}  // namespace lockstep
