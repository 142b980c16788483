#pragma once

// A new leader must go on where the last one stopped, and cannot ask it. If the feed's last frames
// are in its own input, byte for byte, it counts on from them and edges see nothing. Otherwise it
// starts with what there is still time to send, and leaves numbers for the pictures in between.

#include "core/feed/signed_epoch.h"
#include "core/source/shadow.h"
#include "core/ts/packet.h"

namespace lockstep {

/// A difference between two inputs that is larger is not kept up. An input that is further behind
/// would eat too much of the latency, and one further ahead would play needlessly late.
inline constexpr Duration kMostLag = 200ms;

struct PictureTime {
  ts::Ticks stamp = 0;
  FeedTime capture{};
};

std::optional<PictureTime> newest_picture(const Beacon& beacon);

/// How far our input is behind the feed; 0 unless it is sound alone, and far behind.
Duration lag_of_sound(const Intake& intake, const Shadow& shadow, FeedTime input_zero);

/// Whether as many numbers lie between two epochs as the encoder's stamps have room for. One is
/// then ahead only because the other's input lags.
bool count_alike(const Beacon& one, const Beacon& other, const Intake& intake);

/// Where a source's new epoch starts in its input, and how it joins on to what came before.
struct Handover {
  Intake::Serial first_serial = 0;
  FrameNumber first_number = 0;
  /// The input is not what the last source had, so nothing before a keyframe is of use.
  bool needs_keyframe = false;
  bool discontinuity = false;
  /// Whether `first_number` allows for any pictures that the stamps skip just before that frame.
  bool counts_skip = false;
  /// Added to our own capture times to match the last source's.
  Duration capture_offset{};
  /// That is over kMostLag, or has been.
  bool sheds_offset = false;
  /// Our input is far behind `published`. Until it has caught up, the epoch stands at that picture:
  /// it uses no numbers, and says nothing of the frames that it passes over.
  bool is_behind = false;
  /// Bytes have shown that what our input brings before this capture time of its own may have gone
  /// out already.
  std::optional<FeedTime> catches_up_by;
  /// The last source's newest. If our input brings it as it catches up, the encoder is the same.
  std::optional<Landmark> landmark;
  /// As in a Beacon.
  std::optional<FeedTime> unseen_since;
  /// The last frame before the new epoch; at least its capture time is known.
  std::optional<Frame> previous;
  /// The last source's newest picture, if our input may yet bring it or earlier ones.
  std::optional<PictureTime> published;
  /// An input whose stamps are further behind that one's is of an encoder that has restarted.
  Duration longest_lag = 3s;
};

/// What a latency leaves beyond the way to the farthest edges.
inline Duration slack_in(Duration latency) {
  // Half of the longest round trip on earth, a relay, and time for parity.
  constexpr Duration kWayToEdges = 400ms;
  return std::max<Duration>(latency - kWayToEdges, 0ms);
}

/// Going back for a frame means sending all after it again. For one that is due sooner than this,
/// that would cost more frames than it saved.
inline FeedTime worth_going_back_after(FeedTime now, const Beacon& last) {
  return now + (Duration(last.latency) / 2);
}

/// The last frame that both sources are known to have had, from which a takeover would count on.
/// The end of the intake if there is none.
Intake::Serial oldest_needed(const Intake& intake, const Shadow& shadow);

/// Whether our input has had whole frames from the moments of the last source's, and matched none.
bool is_another_encoders(const Intake& intake, const Shadow& shadow, FeedTime input_zero);

/// Whether our input has had a frame of the last source's. Equal time stamps show nothing, since
/// two encoders may be locked to one time code.
bool has_shown_same_bytes(const Intake& intake, const Shadow& shadow, const Beacon& last);

/// Whether our input is another encoder's, and has had no keyframe since the last source's newest
/// frame.
bool lacks_keyframe(const Intake& intake, const Shadow& shadow, FeedTime input_zero);

/// Whether the last source has published the picture already, and our input only brought it late,
/// as a slow path does, or a transport with its backlog when it connects again.
bool is_published(const Handover& handover, const Shadow& shadow, const Intake::Piece& piece,
                  FeedTime input_zero);

/// How many frames lie between two whose capture times are `span` apart.
FrameNumber frames_by_time(Duration span, float frames_per_second);

/// For Beacon::stamp_at_zero; nothing unless the frame has a stamp.
std::optional<ts::Ticks> stamp_at_zero(const ts::Stamped& frame, FeedTime capture);

/// How far our input's time stamps are ahead of the last source's, for the same capture time.
std::optional<Duration> lead_of_stamps(const Intake& intake, const Beacon& last,
                                       FeedTime input_zero);

/// How far our input is ahead by its twins, if our own times would crowd those pictures into one
/// instant. A small lead is left to the landmarks, but another muxer's frames match none.
std::optional<Duration> lead_without_landmark(const Shadow& shadow, FeedTime input_zero);

/// What this source added to its own capture times when it signed `own`, before a restart. Zero if
/// that is not known, or if the time stamps of our input fit better without it.
Duration offset_before_restart(const Intake& intake, const Beacon& own, FeedTime input_zero);

/// Whether the time stamps of our input are too far from the last source's for both to be one
/// encoder's. It needs none of that source's frames, which a restarted source may lack.
bool has_other_stamps(const Intake& intake, const Beacon& last, FeedTime input_zero);

/// `input_zero` is the feed time of a frame captured at LocalTime{}. If the shadow's frames are
/// found in the intake, both sources have the same encoder and the numbers simply continue.
/// `has_made_last` if this source has numbered frames in the epoch of `last`.
Handover plan_handover(const Intake& intake, const Shadow& shadow, const Beacon& last, FeedTime now,
                       FeedTime input_zero, Duration encoder_delay = {},
                       bool has_made_last = false);

}  // namespace lockstep
