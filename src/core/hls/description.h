#pragma once

// What players must be told of a feed: its codecs and rate for a multivariant playlist, and what a
// page needs to play it in step or to say why it cannot. It is read from the signed frames alone,
// so edges that have played for a few seconds tell their screens the same.

#include <deque>

#include "core/hls/bandwidth_meter.h"
#include "core/hls/sound_tracks.h"

namespace lockstep {

struct FeedDescription {
  struct Track {
    /// For people, such as "E-AC-3". Empty if the feed has no such track.
    std::string_view name;
    /// As RFC 6381 spells it. Empty if it is unknown, or has no such name.
    std::string codec;
  };

  Track video;
  /// Of several, the one that browsers play.
  Track sound;
  /// Empty unless there is a choice.
  std::vector<SoundTrack> sound_tracks;
  /// The channels that the pictures carry, as HLS names them: "CC1", "CC3" and "SERVICE1".
  std::vector<std::string_view> captions;
  /// Empty until a sequence header has been read.
  std::optional<VideoFormat> format;
  /// 0 until it is known.
  double frame_rate = 0;
  /// Decoders start at recovery points, not at whole pictures.
  bool has_intra_refresh = false;
  /// How long after the picture that it belongs to any sound has lately come.
  Duration sound_lag{};
  /// The time stamps less the dates. It is the same for feeds that a player can change between.
  std::optional<ts::Ticks> stamps_lead;
  /// How long the feed has been showing a slate, if it is.
  std::optional<Duration> on_slate_for;
  BandwidthMeter::Rates rates;
};

class Describer {
 public:
  /// Takes frames in rising order; any may be missing.
  void add(const Frame& frame);
  [[nodiscard]] FeedDescription description() const;
  [[nodiscard]] const std::vector<SoundTrack>& sound_tracks() const { return known_.sound_tracks; }

 private:
  struct Lag {
    /// Counted in the feed's dates, so that every edge forgets it at the same frame.
    std::chrono::seconds second{};
    ts::Ticks most = 0;
  };

  void read_opening(const Frame& frame);
  void count_picture(const ts::PesStart& start, bool keyframe);
  void read_captions(const Frame& frame, ts::Pid video);
  void read_sound(const ts::Packet& packet);
  void note_sound_lag(const Frame& frame);

  FeedDescription known_;
  std::optional<ts::Stream> video_;
  std::optional<ts::Stream> sound_;
  BandwidthMeter meter_;
  FrameNumber last_number_ = 0;
  /// The DTS of the newest picture, and how long after its DTS the last keyframe is shown.
  std::optional<ts::Ticks> picture_dts_;
  ts::Ticks reordering_ = 0;
  /// The pictures that have followed each other since the frame rate was last worked out.
  ts::Ticks counted_ticks_ = 0;
  int counted_pictures_ = 0;
  /// Of the sound's open PES packet, and the earliest of which this frame has had a piece.
  std::optional<ts::Ticks> sound_pts_;
  std::optional<ts::Ticks> earliest_sound_;
  std::deque<Lag> lags_;
  /// The date at which each channel was last seen.
  std::map<std::string_view, Milliseconds> captions_;
};

}  // namespace lockstep
