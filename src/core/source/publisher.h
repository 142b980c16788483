#pragma once

// Turns the leading source's input into one epoch of symbols and beacons. A frame's bytes leave as
// they come in and its signature follows them, so signing adds no wait for the frame's end.

#include "core/feed/frame_seal.h"
#include "core/feed/shorthand.h"
#include "core/source/numberer.h"
#include "core/source/recent_frames.h"
#include "core/source/slate_switch.h"
#include "core/source/source_lease.h"
#include "core/source/splicer.h"
#include "core/source/start.h"
#include "core/tree/context.h"

namespace lockstep {

struct SourceSettings {
  Duration latency{};
  Duration encoder_delay{};
  size_t packet_bytes = kDefaultPacketBytes;
  bool standby = false;
  bool is_delay_stated = false;
};

class Publisher {
 public:
  Publisher(const SourceSettings& settings, TreeContext& context, Intake& intake,
            Placement& placement, Numberer& numberer, const Framer& framer,
            const SlateSwitch& slate, LineOfTime& line, Gate& gate);

  /// At a takeover. Until go_on(), epochs stand at the last source's newest picture.
  void wait_at(const Reached& reached);
  /// `epoch` is the one in which the frame will be signed.
  void go_on(const Start& start, Epoch epoch);
  /// For a clock that was ahead: times need only rise from `capture`. An epoch must be opened next.
  void retime_from(FeedTime capture) { newest_.capture = capture; }
  /// The epoch goes on from where our last has got to, but with no number below `floor`.
  void open_epoch(LocalTime now, Epoch epoch, TimelineId timeline, FrameNumber floor);
  /// The next frame is the intake's `serial`, and those before it get no numbers. None may be open.
  void go_on_at(Intake::Serial serial) {
    next_.first_serial = serial;
    next_.leap = 0;
  }
  /// For the beacons. While the slate `is_due`, no further frame is opened.
  void set_slate(SlateState state, bool is_due);
  [[nodiscard]] bool has_open_frame() const { return open_.has_value(); }
  [[nodiscard]] const Frame& newest() const { return newest_; }
  [[nodiscard]] const Start& next() const { return next_; }
  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  void note_skip_counted() { next_.counts_skip = true; }

  void handle_date(LocalTime now, UtcTime date) { date_at_zero_ = date - now.time_since_epoch(); }
  /// The other source may have frames that our input lacks, and cannot lend them.
  void note_out_of_touch(LocalTime now) { out_of_touch_at_ = now; }
  /// Also while following. The feed must have an epoch, and the clock a mapping.
  void number_input(LocalTime now, const Splicer& splicer, LocalTime other_source_heard_at);
  /// Whether the source whose times this one has kept has lost its right to sign.
  void note_last_leader_gone(bool is_gone) { is_last_leader_gone_ = is_gone; }
  /// Publishes whatever has come in, and a beacon if one is due. Returns false if it has stopped at
  /// a frame that needs an epoch of its own.
  [[nodiscard]] bool advance(LocalTime now);

  [[nodiscard]] UtcTime date(LocalTime now) const { return date_at_zero_ + now.time_since_epoch(); }
  /// The feed time of a frame captured at LocalTime{}.
  [[nodiscard]] FeedTime input_zero(LocalTime now) const;
  [[nodiscard]] Duration latency() const;
  /// What the encoder leaves of the latency.
  [[nodiscard]] Duration budget() const { return latency() - settings_.encoder_delay; }
  /// How long frames wait here, since the last source's input was behind ours.
  [[nodiscard]] Duration delay_of_input() const { return std::max<Duration>(line_.offset(), 0ms); }
  /// Whether another source may be playing on by the times that we shared, unheard.
  [[nodiscard]] bool is_parted(LocalTime now) const;

 private:
  /// The frame whose symbols are going out.
  struct OpenFrame {
    Frame frame;
    FrameStart start;
    Shorthand packer;
    /// Of the packed bytes.
    size_t bytes_sent = 0;
  };

  [[nodiscard]] Stream& stream() const { return context_.feed.streams().back(); }
  [[nodiscard]] InputStatus input_status(LocalTime now) const {
    return slate_.describe(framer_.status(now));
  }
  [[nodiscard]] Duration utc_offset(LocalTime now) const;
  /// The same as input_zero(), by the feed's times. Sources know each other's numbers by the frame
  /// and its time, since a clip may loop.
  [[nodiscard]] FeedTime feeds_zero(LocalTime now) const;
  [[nodiscard]] bool may_clash_with_spares() const;
  [[nodiscard]] bool has_new_sender(LocalTime now, const Intake::Piece& piece) const;
  /// How much later it has come than its stamp and the feed's last picture would have it. Nothing
  /// if the stamps do not tell.
  [[nodiscard]] std::optional<Duration> lateness(LocalTime now, const Intake::Piece& piece) const;
  /// Of the next frame.
  Gate::Verdict ask_gate(LocalTime now);
  /// Of a next frame that leaves the times or the count of a standby that is in touch.
  Gate::Verdict ask_standby(LocalTime now, bool moves_count);
  bool find_usable_frame(LocalTime now);
  void note_skipped(const Intake::Piece& piece, Gate::Verdict verdict);
  /// Leaves numbers for pictures that the stamps skip before the next frame, if other counters show
  /// that they were lost. Returns false if it is too soon to say.
  bool count_hidden_loss(LocalTime now);
  [[nodiscard]] FeedTime own_capture(LocalTime now, const Intake::Piece& piece) const;
  [[nodiscard]] std::optional<Landmark> landmark() const;
  void move_line(LocalTime now, const Intake::Piece& piece);
  void open_frame(LocalTime now, const Intake::Piece& piece);
  void close_frame(Intake::Piece& piece);
  /// Sets what an epoch's first beacon and all later ones take from the present.
  void refresh_beacon(LocalTime now);
  void sign_beacon(LocalTime now);

  const SourceSettings& settings_;
  TreeContext& context_;
  Intake& intake_;
  Placement& placement_;
  Numberer& numberer_;
  const Framer& framer_;
  const SlateSwitch& slate_;
  LineOfTime& line_;
  Gate& gate_;
  std::optional<SigningKey> key_;

  Start next_;
  bool is_waiting_ = false;
  /// As in a Beacon.
  std::optional<FeedTime> unseen_since_;
  std::optional<RunId> unlike_;
  SlateState slate_state_ = SlateState::kNoClip;
  bool is_slate_due_ = false;
  bool is_last_leader_gone_ = false;
  RunId run_{};
  std::optional<OpenFrame> open_;
  /// As in a Start, for the next frame.
  bool counts_on_ = false;
  /// The input has left the feed's line of time since the last frame was signed.
  bool has_departed_ = false;
  /// It has lost something since then, even if the frames beside that were skipped.
  bool has_lost_ = false;
  /// A frame that was skipped since then followed a hole, or stood in one.
  bool has_hole_ = false;
  /// When a beacon first told of the latest departure.
  LocalTime departure_told_at_ = kLongAgo;
  /// The last frame signed, or else the one that the epoch goes on from, without its bytes.
  Frame newest_;
  RecentFrames recent_;
  Beacon beacon_;
  /// The host's date at LocalTime{}.
  UtcTime date_at_zero_{};
  LocalTime other_source_heard_at_ = kLongAgo;
  bool input_may_hide_loss_ = true;
  LocalTime new_sender_at_ = kLongAgo;
  LocalTime held_up_at_ = kLongAgo;
  LocalTime out_of_touch_at_ = kLongAgo;
  LocalTime opened_at_ = kLongAgo;
  LocalTime next_beacon_ = kLongAgo;
};

}  // namespace lockstep
