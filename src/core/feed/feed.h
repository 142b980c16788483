#pragma once

// What a node holds of the feed: the epoch that it follows, and the tails of earlier ones. Those
// are kept until their last deadline, since an edge still has a latency's worth of them to play
// after a takeover.

#include <list>

#include "core/base/ensure.h"
#include "core/feed/stream.h"

namespace lockstep {

/// How far the feed has come at some node.
struct Frontier {
  Epoch epoch = 0;
  FeedTime beacon{};
  FeedTime capture{};

  /// Whether this is further on than `other` by more than a few lost packets explain.
  [[nodiscard]] bool is_ahead_of(const Frontier& other) const {
    if (epoch != other.epoch) return epoch > other.epoch;
    return capture > other.capture + 60ms || beacon > other.beacon + 700ms;
  }

  static auto fields(auto& self) { return std::tie(self.epoch, self.beacon, self.capture); }
};

class Feed {
 public:
  enum class Verdict : std::uint8_t {
    kForged,
    kStale,
    kFresher,
    kNewEpoch,
    /// Neither signed epoch supersedes the other, so the source must move above both.
    kConflict,
  };

  Feed(const FeedLinks& links, FrameListener& listener) : links_(links), listener_(listener) {}

  Verdict offer(LocalTime now, const SignedEpoch& offered);
  /// For an epoch whose start is here.
  Verdict offer(LocalTime now, const Signed<Beacon>& offered);
  /// Follows a genuine signed epoch, whatever came before.
  void open(LocalTime now, const SignedEpoch& opened);
  /// An idle relay stands as far on as it would if it drew the feed, so that it can be chosen.
  void claim_capture(FeedTime capture) { claimed_capture_ = capture; }
  /// Drops earlier epochs once their last frame is past.
  void retire(LocalTime now);

  /// False until the first signed epoch, and true from then on.
  [[nodiscard]] bool has_epoch() const { return !streams_.empty(); }
  [[nodiscard]] const SignedEpoch& signed_epoch() const {
    ensure(has_epoch(), "the feed's epoch is read only after one has come");
    return streams_.back().signed_epoch();
  }
  [[nodiscard]] const Beacon& beacon() const { return signed_epoch().beacon.body; }
  [[nodiscard]] Frontier frontier() const;
  [[nodiscard]] bool is_former(const Certificate& source) const {
    return is_former_source(source, links_);
  }
  [[nodiscard]] LocalTime beacon_rose_at() const { return beacon_rose_at_; }

  /// Oldest first.
  std::list<Stream>& streams() { return streams_; }
  [[nodiscard]] const std::list<Stream>& streams() const { return streams_; }
  Stream* find(StreamTag tag);

 private:
  const FeedLinks& links_;
  FrameListener& listener_;
  std::list<Stream> streams_;
  FeedTime claimed_capture_{-kForever};
  LocalTime opened_at_ = kLongAgo;
  LocalTime beacon_rose_at_ = kLongAgo;
};

}  // namespace lockstep
