#pragma once

// Turns the leading source's input into one epoch of symbols and beacons. A frame's bytes leave as
// they come in and its signature follows them, so signing adds no wait for the frame's end.

#include "core/feed/frame_seal.h"
#include "core/marks/marker.h"
#include "core/source/handover.h"
#include "core/source/recent_frames.h"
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
            const Framer& framer);

  /// `rates`: the last beacon of any epoch, if there was one.
  void open_epoch(LocalTime now, Epoch epoch, TimelineId timeline, Handover handover,
                  const Beacon* rates);
  /// Where the current epoch has got to, for another of our own to carry on from.
  [[nodiscard]] Handover position() const;

  void handle_date(LocalTime now, UtcTime date) { date_at_zero_ = date - now.time_since_epoch(); }
  /// Publishes whatever has come in, and a beacon if one is due.
  void advance(LocalTime now);

  [[nodiscard]] UtcTime date(LocalTime now) const { return date_at_zero_ + now.time_since_epoch(); }
  /// The feed time of a frame captured at LocalTime{}.
  [[nodiscard]] FeedTime input_zero(LocalTime now) const;
  [[nodiscard]] Duration latency() const;
  [[nodiscard]] Intake::Serial next_serial() const { return next_.first_serial; }

 private:
  /// The frame whose symbols are going out.
  struct OpenFrame {
    Frame frame;
    FrameStart start;
    size_t bytes_sent = 0;
  };

  [[nodiscard]] Stream& stream() const { return context_.feed.streams().back(); }
  [[nodiscard]] Duration utc_offset(LocalTime now) const;
  [[nodiscard]] EncoderId name_encoder(Epoch epoch) const;
  bool find_usable_frame(LocalTime now);
  void mark_unsent(LocalTime now, const Intake::Piece& piece);
  [[nodiscard]] FeedTime own_capture(LocalTime now, const Intake::Piece& piece) const;
  void open_frame(LocalTime now, const Intake::Piece& piece);
  void publish_symbol(ByteView payload, bool last);
  void close_frame(Intake::Piece& piece);
  void sign_beacon(LocalTime now);

  const SourceSettings& settings_;
  TreeContext& context_;
  Intake& intake_;
  Shadow& shadow_;
  const Framer& framer_;
  std::optional<SigningKey> key_;

  Handover next_;
  /// Of this source's latest epoch.
  std::optional<EncoderId> encoder_;
  std::optional<OpenFrame> open_;
  /// The last frame signed, or else the one that the epoch goes on from, without its bytes.
  Frame newest_;
  Marker marker_;
  RecentFrames recent_;
  Beacon beacon_;
  /// The host's date at LocalTime{}.
  UtcTime date_at_zero_{};
  LocalTime opened_at_ = kLongAgo;
  LocalTime next_beacon_ = kLongAgo;
  Bytes symbol_;
};

}  // namespace lockstep
