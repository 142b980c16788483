#pragma once

// The rate that a server paces its children by.
//
// A beacon's rates are too slow for that. A feed leaves a slate at thirty times its rate in one
// frame, perhaps for the first time since the set started, and a still picture has keyframes that
// its mean says nothing of. But the server holds the very symbols that it has to send, and counts
// those that were captured within its children's slack. So whatever the feed does, no frame waits
// for more than a small part of that slack.

#include "core/feed/stream.h"

namespace lockstep {

struct Peak {
  double bps = 0;
  /// What it brings beyond the feed's full rate: about the size of an outsize keyframe.
  double extra_bytes = 0;
};

class PeakRate {
 public:
  /// A peak counts until its symbols are due, since their repairs need the same pace.
  Peak measure(FeedTime now, const Stream& stream, Duration slack) {
    if (first_ < stream.begin_seq() || first_ > stream.end_seq()) first_ = stream.begin_seq();
    for (; first_ < stream.end_seq(); ++first_) {
      const Stream::Slot* slot = stream.find(first_);
      if (slot != nullptr && slot->capture > stream.newest_capture() - slack) break;
    }
    const auto bytes = static_cast<double>((stream.end_seq() - first_) * stream.symbol_bytes());
    const Beacon& beacon = stream.signed_epoch().beacon.body;
    if (const double fresh = 8 * bytes / to_seconds(slack); fresh >= peak_bps_ || now > ends_) {
      peak_bps_ = fresh;
      ends_ = now + beacon.latency;
    }
    const double bps = std::max(peak_bps_, beacon.full_bps());
    return {bps, (bps - beacon.full_bps()) * to_seconds(slack) / 8};
  }

 private:
  /// The oldest symbol within the slack.
  Seq first_ = 0;
  double peak_bps_ = 0;
  FeedTime ends_{};
};

}  // namespace lockstep
