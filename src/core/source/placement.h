#pragma once

// Where a source's own input stands beside the feed. It keeps a ledger of each, and match() is
// the only judge of whether they are one stream (ledger/match.h).
//
// The feed's ledger holds the present run, from verified frames, from this source's own, and from
// beacons, so that a source which gets none of the frames can be placed too. For one latency the
// frames themselves are kept as well, each with its twin: the frame of our input that is the same.

#include <map>
#include <optional>

#include "core/feed/signed_epoch.h"
#include "core/ledger/match.h"
#include "core/source/intake.h"
#include "core/source/sound_match.h"

namespace lockstep {

class Placement {
 public:
  struct Entry {
    /// Without its bytes, which would be an eighth of a follower's memory.
    FramePtr frame;
    std::optional<Intake::Serial> twin;
    /// How many it had, and how many of those were its picture's. Both are 0 for this source's own.
    size_t bytes = 0;
    size_t weight = 0;
    /// What they showed of the encoder's clock.
    std::optional<ts::Ticks> stamp;
  };
  using Frames = std::map<FrameNumber, Entry>;
  /// A beacon's landmark, and where our input has had it.
  struct Sighting {
    Landmark landmark;
    Intake::Serial serial = 0;
    LocalTime capture{};
  };

  explicit Placement(const Intake& intake) : intake_(intake) {}

  /// Enters the frames that the intake has completed since the last call.
  void take_input();
  /// A verified frame from upstream.
  void add(const FramePtr& frame);
  /// The epoch that this source follows, as often as may be.
  void add(const SignedEpoch& followed);
  /// This source has signed the intake's frame.
  void add_own(const Frame& frame, Intake::Serial serial);
  /// The same, but for the ledger alone.
  void admit(const Frame& frame, Intake::Serial serial);
  /// A new epoch gives these numbers afresh.
  void forget_from(FrameNumber first);
  /// Feed time has begun afresh.
  void forget();
  /// The same, for a source that goes on from a leg's slate. has_aired() still knows the pictures.
  void forget_for_slate();

  /// Compares the two ledgers, if either has changed, and returns the landmarks that have been
  /// found since the last call. `input_zero` is the feed time of a frame captured at LocalTime{}.
  /// An input that is not placed is compared in full, so that is done only now and then, unless
  /// `at_once`.
  std::vector<Sighting> compare(LocalTime now, FeedTime input_zero, bool at_once = false);

  /// As of the last comparison.
  [[nodiscard]] const Match& match() const { return match_; }
  /// Whether equal bytes have shown that our input is the feed's stream.
  [[nodiscard]] bool is_placed() const { return match_.has_same_bytes(); }
  /// Our input's first frame from which on none has aired, nor can until `horizon` at the leader.
  [[nodiscard]] std::optional<Intake::Serial> first_unaired(LocalTime horizon = kLongAgo) const {
    return lockstep::first_unaired(feed_, input_, match_, horizon);
  }
  /// Whether an equal picture shows our input's lag. One that seems to be ahead, and has begun
  /// afresh since, may be a loop that lags, and was paired in the round before.
  [[nodiscard]] bool is_lag_known() const;
  /// Whether our input has had the feed's pictures under any stamps, or is too new to tell and
  /// newer than `patience`. The feed's ledger must not be empty.
  [[nodiscard]] bool may_be_restamped(Duration patience) const;
  /// Whether our input goes straight on from the feed's newest picture.
  [[nodiscard]] bool has_next_picture() const;
  /// Whether the last thing shown was that it is another encoder's. It lasts while this source
  /// leads.
  [[nodiscard]] bool has_another_encoder() const { return relation_ == Relation::kOther; }
  /// The same, for equal pictures in equal bytes.
  [[nodiscard]] bool has_same_bytes() const { return relation_ == Relation::kSameBytes; }
  /// What the feed's times would make of a frame that we captured at LocalTime{}, by the newest
  /// equal picture.
  [[nodiscard]] std::optional<FeedTime> feeds_zero() const;

  /// The capture time of the newest frame of a slate that is not to be taken back. Nothing from
  /// before it is signed again, stood in for or counted on from.
  [[nodiscard]] std::optional<FeedTime> slate_until() const { return slate_until_; }
  /// Whether such a slate has come after the feed's picture of that number.
  [[nodiscard]] bool has_slate_after(FrameNumber number) const;
  /// Whether one has come after them all.
  [[nodiscard]] bool ends_in_slate() const {
    return has_slate_after(feed_.entries().empty() ? 0 : feed_.entries().back().number);
  }

  /// Whether the feed had the intake's picture before our slate, as it has if our input lags.
  [[nodiscard]] bool has_aired(Intake::Serial serial) const;

  [[nodiscard]] const Ledger& feed() const { return feed_; }
  [[nodiscard]] const Ledger& input() const { return input_; }
  [[nodiscard]] FeedTime capture_of(const Ledger::Entry& of_feed) const {
    return zero_ + of_feed.time.time_since_epoch();
  }
  [[nodiscard]] const Frames& frames() const { return frames_; }
  /// The last frame before `number` that an edge would play. Null if none is held.
  [[nodiscard]] const Entry* whole_before(FrameNumber number) const;
  /// The last twin before a stretch that the input of `epoch` lost and ours holds whole, and that
  /// ends with a deadline after `due_after`. The end if there is none.
  [[nodiscard]] Frames::const_iterator before_loss(Epoch epoch, FeedTime due_after) const;
  /// Whether the feed's frames bear no mark of the loss that follows that one.
  [[nodiscard]] bool hides_loss_after(Frames::const_iterator place) const;

  /// The feed's newest picture before `end` by which another source could be placed.
  [[nodiscard]] std::optional<Landmark> landmark_before(FrameNumber end) const;
  /// For Beacon::samples.
  [[nodiscard]] std::vector<PictureSample> samples() const;

 private:
  enum class Relation : std::uint8_t { kUnknown, kSameBytes, kOther };

  void add(const Beacon& beacon, const Landmark& landmark);
  void enter(Epoch epoch, RunId run, const Ledger::Picture& picture);
  void keep(Frame frame, std::optional<Intake::Serial> twin);
  void note_slate(FeedTime until);
  void restart_ledger();
  /// Keeps the two ledgers on one clock when this node's view of feed time steps.
  void follow_clock(FeedTime input_zero);
  [[nodiscard]] LocalTime local(FeedTime capture) const { return LocalTime{capture - zero_}; }
  /// The twin of another source's frame, or null.
  const Ledger::Entry* pair_up(FrameNumber number);
  [[nodiscard]] const Ledger::Entry* find_twin(const Ledger::Entry& entry) const;
  /// Whether our input has had another picture, or none, at the stamp of one in a beacon.
  [[nodiscard]] bool contradicts(const PictureSample& sample) const;
  void find_losses();
  [[nodiscard]] bool holds_more_between(Frames::const_iterator first,
                                        Frames::const_iterator last) const;

  const Intake& intake_;
  Ledger feed_;
  Ledger before_slate_;
  Ledger input_;
  Match match_;
  SoundMatch sound_;
  Frames frames_;
  /// Up to this one, frames are undamaged and their twins follow each other, so no loss lies there.
  FrameNumber settled_ = 0;
  /// The twins on either side of each stretch that the feed lacks and our input holds whole.
  std::vector<std::pair<FrameNumber, FrameNumber>> losses_;
  /// The feed time that LocalTime{} stands for in the feed's ledger.
  FeedTime zero_{};
  /// Of the newest entry in that ledger.
  Epoch epoch_ = 0;
  RunId run_{};
  /// The run that this source last signed.
  std::optional<RunId> own_run_;
  std::optional<FeedTime> slate_until_;
  Relation relation_ = Relation::kUnknown;
  /// Those that our input has yet to reach.
  std::deque<Landmark> landmarks_;
  std::vector<PictureSample> samples_;
  std::pair<Epoch, FeedTime> last_beacon_;
  Intake::Serial next_serial_ = 0;
  bool has_changed_ = false;
  LocalTime compared_at_ = kLongAgo;
};

/// For Landmark::numbers_hash. The piece must have been numbered.
std::uint32_t hash_of_numbers(const Intake::Piece& piece);

}  // namespace lockstep
