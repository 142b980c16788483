#pragma once

// Each feed's estimate of the time, kept for a process that restarts. An estimate describes the
// oscillator of one boot, so whoever stores these must not hand them back after a reboot.

#include <map>

#include "core/host/open_feed.h"

namespace lockstep {

class SavedClocks {
 public:
  /// Of the feeds whose clocks are locked.
  static Bytes save(LocalTime now, UtcTime date, const std::vector<Node*>& feeds);
  /// What it cannot read, it leaves. So it does all, unless the date bears the oscillator out.
  void restore(LocalTime now, UtcTime date, ByteView saved);
  /// Keeps the estimate of a node that is closing, for when its feed is next opened.
  void keep(LocalTime now, Node& node);
  /// Gives a node that has just been opened its estimate.
  void remind(Node& node);

 private:
  std::map<std::string, SavedClock, std::less<>> clocks_;
};

}  // namespace lockstep
