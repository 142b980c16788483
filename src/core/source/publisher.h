#pragma once

// Turns the leading source's input into one epoch of symbols and beacons. A frame's bytes leave as
// they come in and its signature follows them, so signing adds no wait for the frame's end.

#include "core/feed/frame_seal.h"
#include "core/feed/shorthand.h"
#include "core/source/capture_offset.h"
#include "core/source/handover.h"
#include "core/source/numberer.h"
#include "core/source/recent_frames.h"
#include "core/source/splicer.h"
#include "core/tree/context.h"

namespace lockstep {

struct SourceSettings {
  Duration latency{};
  Duration encoder_delay{};
  size_t packet_bytes = kDefaultPacketBytes;
  bool standby = false;
};

class Publisher {
 public:
  Publisher(const SourceSettings& settings, TreeContext& context, Intake& intake, Shadow& shadow,
            Numberer& numberer, const Framer& framer, CaptureOffset& offset);

  /// `rates`: the last beacon of any epoch, if there was one.
  void open_epoch(LocalTime now, Epoch epoch, TimelineId timeline, Handover handover,
                  const Beacon* rates);
  /// Where the current epoch has got to, for another of our own to carry on from.
  [[nodiscard]] Handover position() const;
  void note_skip_counted() { next_.counts_skip = true; }

  void handle_date(LocalTime now, UtcTime date) { date_at_zero_ = date - now.time_since_epoch(); }
  /// The other source may have frames that our input lacks, and cannot lend them.
  void note_out_of_touch(LocalTime now) { out_of_touch_at_ = now; }
  /// Also while following. The feed must have an epoch, and the clock a mapping.
  void number_input(LocalTime now, const Splicer& splicer, LocalTime other_source_heard_at);
  /// Publishes whatever has come in, and a beacon if one is due. Returns false if it has stopped at
  /// a frame that needs an epoch of its own.
  [[nodiscard]] bool advance(LocalTime now);

  [[nodiscard]] UtcTime date(LocalTime now) const { return date_at_zero_ + now.time_since_epoch(); }
  /// The feed time of a frame captured at LocalTime{}.
  [[nodiscard]] FeedTime input_zero(LocalTime now) const;
  [[nodiscard]] Duration latency() const;
  /// How long frames wait here, since the last source's input was behind ours.
  [[nodiscard]] Duration delay_of_input() const {
    return std::max<Duration>(next_.capture_offset, 0ms);
  }
  [[nodiscard]] Intake::Serial next_serial() const { return next_.first_serial; }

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
  [[nodiscard]] Duration utc_offset(LocalTime now) const;
  /// Of our input behind the feed, if it is far either way. Sources know each other's numbers by
  /// the frame and its time, since a clip may loop.
  [[nodiscard]] Duration far_lag(LocalTime now) const;
  [[nodiscard]] EncoderId name_encoder(Epoch epoch) const;
  [[nodiscard]] bool may_clash_with_spares() const;
  [[nodiscard]] bool is_skip_counted() const;
  /// While our input is behind: passes over what the feed has had, and joins on at the first frame
  /// that it has not.
  void catch_up(LocalTime now);
  void join_on(const Intake::Piece& piece, bool has_same_encoder);
  bool find_usable_frame(LocalTime now);
  /// Leaves numbers for pictures that the stamps skip before the next frame, if other counters show
  /// that they were lost. Returns false if it is too soon to say.
  bool count_hidden_loss(LocalTime now);
  /// Leaves numbers for pictures that no source has carried before this one.
  void count_unseen(LocalTime now, const Intake::Piece& piece);
  [[nodiscard]] FeedTime own_capture(LocalTime now, const Intake::Piece& piece) const;
  [[nodiscard]] std::optional<Landmark> landmark(LocalTime now) const;
  /// Lets the last source's capture times give way to our own.
  void shed_offset(LocalTime now, const Intake::Piece& piece);
  void open_frame(LocalTime now, const Intake::Piece& piece);
  void close_frame(Intake::Piece& piece);
  void sign_beacon(LocalTime now);

  const SourceSettings& settings_;
  TreeContext& context_;
  Intake& intake_;
  Shadow& shadow_;
  Numberer& numberer_;
  const Framer& framer_;
  CaptureOffset& offset_;
  std::optional<SigningKey> key_;

  Handover next_;
  /// Of this source's latest epoch.
  std::optional<EncoderId> encoder_;
  std::optional<OpenFrame> open_;
  /// The last frame for whose time the offset has given way.
  std::optional<Intake::Serial> shed_for_;
  /// The beacon's times are the last source's, and ours may be seconds from them.
  bool has_others_times_ = false;
  /// The last frame signed, or else the one that the epoch goes on from, without its bytes.
  Frame newest_;
  RecentFrames recent_;
  Beacon beacon_;
  /// The host's date at LocalTime{}.
  UtcTime date_at_zero_{};
  LocalTime other_source_heard_at_ = kLongAgo;
  bool input_may_hide_loss_ = true;
  LocalTime out_of_touch_at_ = kLongAgo;
  LocalTime opened_at_ = kLongAgo;
  LocalTime next_beacon_ = kLongAgo;
};

}  // namespace lockstep
