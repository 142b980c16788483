#pragma once

// What a node holds of the feed: the epoch that it follows, and the tails of earlier ones. Those
// are kept until their last deadline, since an edge still has a latency's worth of them to play
// after a takeover. Beside each there may be a stream of spares: frames of that epoch which the
// other source has signed (source/spare_signer.h).

#include <list>

#include "core/base/ensure.h"
#include "core/feed/stream.h"

namespace lockstep {

/// How far the feed has come at some node.
struct Frontier {
  Epoch epoch = 0;
  FeedTime beacon{};
  FeedTime capture{};
  /// How much of the feed the node lacks, of all that it knows of. Nothing if it is idle.
  std::optional<Millis16> holes;
  /// The capture time of the newest spare. The two above are of the leader's stream alone.
  FeedTime spared{};

  [[nodiscard]] FeedTime newest() const { return std::max(capture, spared); }
  /// Whether this is further on than `other` by more than a few lost packets explain.
  [[nodiscard]] bool is_ahead_of(const Frontier& other) const {
    if (epoch != other.epoch) return epoch > other.epoch;
    return newest() > other.newest() + 60ms || beacon > other.beacon + 700ms;
  }

  static auto fields(auto& self) {
    return std::tie(self.epoch, self.beacon, self.capture, self.holes, self.spared);
  }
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
  /// For an epoch whose start is here. A server checks no signature that comes `from` the signer.
  Verdict offer(LocalTime now, const Signed<Beacon>& offered, std::optional<NodeId> from = {});
  /// Follows a genuine signed epoch, whatever came before.
  void open(LocalTime now, const SignedEpoch& opened);
  /// Takes a genuine stream of spares for the current epoch, in the place of any other.
  Stream& open_spares(const SignedEpoch& opened);
  /// Only a little above, unlike epoch_after().
  [[nodiscard]] Epoch unused_epoch_above(Epoch epoch, Random& random) const;
  /// An idle relay stands as far on as it would if it drew the feed, so that it can be chosen.
  void claim_capture(FeedTime capture) { claimed_capture_ = capture; }
  /// Drops earlier epochs once their last frame is past, and voids those of former sources.
  void retire(LocalTime now);

  /// False until the first signed epoch, and true from then on.
  [[nodiscard]] bool has_epoch() const { return !streams_.empty(); }
  [[nodiscard]] const SignedEpoch& signed_epoch() const {
    ensure(has_epoch(), "the feed's epoch is read only after one has come");
    return streams_.back().signed_epoch();
  }
  [[nodiscard]] const Beacon& beacon() const { return signed_epoch().beacon.body; }
  [[nodiscard]] const SignedEpoch& oldest_epoch() const {
    return std::ranges::find(streams_, false, &Stream::is_of_spares)->signed_epoch();
  }
  [[nodiscard]] Frontier frontier() const;
  /// Whether it would still take an epoch from before the first that it found.
  [[nodiscard]] bool is_joining(LocalTime now) const;
  [[nodiscard]] bool is_former(const Certificate& source) const {
    return is_former_source(source, links_);
  }
  [[nodiscard]] LocalTime beacon_rose_at() const { return beacon_rose_at_; }

  /// Stops wanting what is due by `now`. Every frame that is due by the time returned is whole, or
  /// past help. Spares do not count, so they are asked for while the leader's frames are lacking.
  FeedTime expire(FeedTime now);
  /// For a relay, after expire(): drops the oldest spares for as long as the leader's copy of each
  /// is whole here. Passing on both would double the load on every line below.
  void drop_needless_spares(FeedTime now);

  /// Of the current epoch, or null.
  [[nodiscard]] const Stream* spares() const;
  /// Oldest first, and an epoch's spares before it.
  std::list<Stream>& streams() { return streams_; }
  [[nodiscard]] const std::list<Stream>& streams() const { return streams_; }
  /// Null for one that is void.
  Stream* find(StreamTag tag);

 private:
  Verdict offer_spares(LocalTime now, const SignedEpoch& offered);
  /// Whether this node is joining, and lacks this earlier stream, whose frames are still to play.
  [[nodiscard]] bool is_lacking(LocalTime now, const SignedEpoch& offered) const;
  [[nodiscard]] std::list<Stream>::const_iterator first_stream_from(Epoch epoch) const;
  [[nodiscard]] size_t count_epochs() const;
  void drop_oldest_epoch();

  const FeedLinks& links_;
  FrameListener& listener_;
  std::list<Stream> streams_;
  FeedTime claimed_capture_{-kForever};
  LocalTime joined_at_ = kNever;
  LocalTime opened_at_ = kLongAgo;
  LocalTime beacon_rose_at_ = kLongAgo;
};

}  // namespace lockstep
