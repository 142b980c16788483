#pragma once

// What the source signs besides frames. An epoch's start names the key, and its beacons say where
// the feed stands. Any node may pass them on, so a node can follow a source that it never hears.

#include "core/clock/feed_clock.h"
#include "core/crypto/signed.h"
#include "core/feed/symbol.h"

namespace lockstep {

/// How the feed's capture times stand to the encoder's. A source that takes over keeps that if it
/// can, so a follower's measure of it outlasts the epoch.
struct TimeBase {
  /// The low bits of the epoch whose source last went by its own input instead.
  std::uint32_t set_in = 0;
  /// By how much leaders have since moved the times towards their own inputs'.
  Duration moved{};
  /// What the leader adds to its own input's times.
  Duration offset{};

  static auto fields(auto& self) { return std::tie(self.set_in, self.moved, self.offset); }
};

/// A frame that the leader is about to sign off the feed's line of time, as after a hold-up.
struct Departure {
  FrameNumber number = 0;
  FeedTime capture{};
  /// Its RTP count moves by a margin, after a loss that no loan has mended.
  bool moves_count = false;

  bool operator==(const Departure&) const = default;
  static auto fields(auto& self) { return std::tie(self.number, self.capture, self.moves_count); }
};

/// The feed's newest whole picture. By it another source finds its place in the run, even if none
/// of the frames gets through.
struct Landmark {
  FrameNumber number = 0;
  FeedTime capture{};
  // As in a PictureId (ledger/picture_id.h).
  std::uint64_t head = 0;
  std::uint64_t picture = 0;
  std::uint64_t bytes = 0;
  std::optional<std::int64_t> stamp;
  bool keyframe = false;
  /// Of the counts that RTP and HLS receivers see. It is set only if the epoch counts and times its
  /// frames straight on from this one.
  std::optional<std::uint32_t> numbers_hash;
  TimeBase base;

  static auto fields(auto& self) {
    return std::tie(self.number, self.capture, self.head, self.picture, self.bytes, self.stamp,
                    self.keyframe, self.numbers_hash, self.base);
  }
};

/// The low bits of a picture's time stamp, at 90 kHz, and of its hash.
struct PictureSample {
  std::uint32_t stamp = 0;
  std::uint32_t picture = 0;

  static auto fields(auto& self) { return std::tie(self.stamp, self.picture); }
};

/// Opens an epoch.
struct EpochStart {
  static constexpr std::string_view kPurpose = "lockstep epoch start";

  Epoch epoch = 0;
  TimelineId timeline{};
  FrameNumber first_frame = 0;
  std::uint16_t symbol_bytes = 0;
  Certificate source;
  /// Set for a follower's stream of spares, whose frames bear this epoch and its numbers.
  std::optional<Epoch> stands_in_for;
  /// The frame before the first, if the epoch goes straight on from it.
  std::optional<Landmark> landmark;

  [[nodiscard]] Epoch epoch_of_frames() const { return stands_in_for.value_or(epoch); }

  static auto fields(auto& self) {
    return std::tie(self.epoch, self.timeline, self.first_frame, self.symbol_bytes, self.source,
                    self.stands_in_for, self.landmark);
  }
};

enum class InputState : std::uint8_t { kReceiving, kNoInput, kOffAir };

enum class SlateState : std::uint8_t {
  kNoClip,
  kDown,
  /// It is up, since the input brings no pictures.
  kFallback,
  /// It is up until the input's next keyframe.
  kEnding,
  /// It is up by command.
  kHeld,
};
constexpr bool is_up(SlateState slate) { return slate > SlateState::kDown; }

/// How a leading source stands with the lease (source/source_lease.h).
enum class Leave : std::uint8_t {
  /// It holds the lease, or needs none.
  kGiven,
  /// It holds it, and most nodes have sided with it since the sources parted.
  kFenced,
  /// It lacks the lease, but has had to hold no frame back.
  kPending,
  kAwaited,
  kStalled,
};
constexpr bool is_signing(Leave leave) { return leave <= Leave::kPending; }

/// Proves that the source is alive, and says where the feed stands.
struct Beacon {
  static constexpr std::string_view kPurpose = "lockstep beacon";

  Epoch epoch = 0;
  FeedTime time{};
  /// The source's date less feed time.
  Duration utc_offset{};
  /// Everything earlier is past its deadline.
  FrameNumber oldest_frame = 0;
  Seq oldest_seq = 0;
  FrameNumber next_frame = 0;
  Seq next_seq = 0;
  Millis16 latency{};
  /// How old a frame can be when its last byte leaves the source.
  Millis16 age{};
  InputState input = InputState::kNoInput;
  /// Of the symbols, headers and seals included; the last known when there is no input.
  float bits_per_second = 0;
  /// The highest rate that the feed has kept up in the last hours, its padding included.
  float past_bps = 0;
  float frames_per_second = 0;
  /// Of the newest frame, for a successor to go on from.
  FeedTime newest_capture{};
  RunId newest_run{};
  /// The RTP and HLS numbers that this source has reached, for other sources (marks/marker.h).
  Bytes numbers;
  /// The encoder's time stamps run back to feed time 0, in 27 MHz ticks. By this a successor that
  /// has seen no frame can tell that its encoder is another.
  std::optional<std::int64_t> stamp_at_zero;
  std::optional<Landmark> landmark;
  /// Its input goes on, but the pictures in it have stopped.
  bool lacks_pictures = false;
  /// It has had no frame since it took over from a source that had input, so the encoder may be
  /// running on unseen. Numbers have been left for its frames until then.
  std::optional<FeedTime> unseen_since;
  /// A picture from each of the last ten seconds. By these a source that has just started can tell
  /// another encoder from the same one on a slower path.
  std::vector<PictureSample> samples;
  /// The run that this one cut, if their encoders were seen to differ.
  std::optional<RunId> unlike;
  /// As in the newest frame's traits.
  bool lacks_keyframes = false;
  /// The source could not keep the last one's times, and has not heard it since. If that one plays
  /// on beyond a split, sites are not in step.
  bool may_be_apart = false;
  SlateState slate = SlateState::kNoClip;
  /// The capture time of the newest frame of a slate, for a source that has missed all of that.
  std::optional<FeedTime> slate_until;
  /// The decisions that `slate` goes by, if there is a clip.
  std::optional<LogRank> slate_by;
  /// While there is no input, the continuity counters at which it stopped. By these a successor can
  /// tell a loss from a pause of the encoder (ts::PacketCounters::some()).
  std::vector<std::uint32_t> last_counts;
  // As in a Call (lease/voter.h).
  std::uint32_t roll = 0;
  bool is_apart = false;
  Leave leave = Leave::kGiven;
  Millis16 term{};
  /// The latest, until it is due. A standby that has that frame at another time stops its spares.
  std::optional<Departure> departure;
  /// Nothing if the feed keeps a clock of its own.
  std::optional<ClockLoan> loan;

  /// A source that knows of later decisions, and holds no slate, shows that the command has ended.
  [[nodiscard]] SlateState slate_beside(const Beacon& other) const {
    const bool has_ended = slate == SlateState::kHeld && other.slate != SlateState::kHeld &&
                           slate_by && other.slate_by > slate_by;
    return has_ended ? SlateState::kEnding : slate;
  }

  /// The rate that the feed can return to at any moment, as after a slate. Room is kept for this.
  [[nodiscard]] double full_bps() const { return std::max(bits_per_second, past_bps); }

  /// All that this tells of the newest frame.
  [[nodiscard]] Frame newest_frame() const {
    return {.capture = newest_capture, .run = newest_run};
  }
  void note_newest(const Frame& frame) {
    newest_capture = frame.capture;
    newest_run = frame.run;
  }

  static auto fields(auto& self) {
    return std::tie(self.epoch, self.time, self.utc_offset, self.oldest_frame, self.oldest_seq,
                    self.next_frame, self.next_seq, self.latency, self.age, self.input,
                    self.bits_per_second, self.past_bps, self.frames_per_second,
                    self.newest_capture, self.newest_run, self.numbers, self.stamp_at_zero,
                    self.landmark, self.lacks_pictures, self.unseen_since, self.samples,
                    self.unlike, self.lacks_keyframes, self.may_be_apart, self.slate,
                    self.slate_until, self.slate_by, self.last_counts, self.roll, self.is_apart,
                    self.leave, self.term, self.departure, self.loan);
  }
};

/// An epoch's start and its newest beacon: all that a node needs to follow it.
struct SignedEpoch {
  Signed<EpochStart> epoch_start;
  Signed<Beacon> beacon;

  [[nodiscard]] Epoch epoch() const { return epoch_start.body.epoch; }
  [[nodiscard]] TimelineId timeline() const { return epoch_start.body.timeline; }
  [[nodiscard]] bool is_of_spares() const { return epoch_start.body.stands_in_for.has_value(); }

  [[nodiscard]] bool has_numbered() const {
    return beacon.body.next_frame > epoch_start.body.first_frame;
  }

  /// Whether a source of this feed signed both.
  [[nodiscard]] bool is_genuine(const FeedLinks& links) const;
  /// Whether one did that has since been revoked or has expired.
  [[nodiscard]] bool is_of_former_source(const FeedLinks& links) const;
  /// Whether a node can move here from `other` with epochs and feed time still rising.
  [[nodiscard]] bool supersedes(const SignedEpoch& other) const;
  /// Whether this has used frame numbers that `other` has yet to reach.
  [[nodiscard]] bool numbers_ahead_of(const SignedEpoch& other) const;

  static auto fields(auto& self) { return std::tie(self.epoch_start, self.beacon); }
};

inline FrameNumber frames_in(Duration span, float frames_per_second) {
  return static_cast<FrameNumber>(std::ceil(std::max(0.0, to_seconds(span) * frames_per_second)));
}

/// Revoked or expired: what it has signed binds nobody, and no other source will move above that.
bool is_former_source(const Certificate& certificate, const FeedLinks& links);
bool was_admitted_as_source(const Certificate& certificate, const FeedLinks& links);
bool is_source_of_feed(const Certificate& certificate, const FeedLinks& links);

inline constexpr Epoch kGeneration = 1'000'000'000;

/// An epoch above `floor`. Its low digits are random, so that two sources that cannot hear each
/// other never use the same one.
Epoch epoch_after(Epoch floor, Random& random);

/// Stands for an epoch in every packet.
enum class StreamTag : std::uint16_t {};
constexpr StreamTag tag_of(Epoch epoch) { return static_cast<StreamTag>(mix(epoch) & 0xffffU); }

}  // namespace lockstep
