#pragma once

#include <vector>

#include "core/ts/framer.h"
#include "core/ts/packet.h"

namespace lockstep::ts {

/// Judges the frames at which the input starts or stops in mid-frame, which no counter can show.
/// From a live encoder they are broken. From a recording that was cut anywhere, or a pipe that
/// pauses anywhere, they are all there is, and they pass.
class BrokenEnds {
 public:
  /// What a packet begins.
  enum class Begins : std::uint8_t { kNoFrame, kPossibleKeyframe, kOtherFrame };

  explicit BrokenEnds(InputSender sender) : sender_(sender) {}

  /// Takes each packet. Returns whether it shows that what came before the first picture is the
  /// tail of a frame whose head we missed.
  bool shows_missing_head(LocalTime arrived, const Packet& packet, Begins begins);
  /// The input has stopped in mid-picture. Returns whether that breaks the frame.
  bool stop_in_mid_picture(LocalTime now);
  /// On a path that loses packets, a stop may be an outage.
  void note_loss();
  /// Call as each frame ends, and before any stop_in_mid_picture() for it.
  void end_frame(LocalTime now, bool had_start);

 private:
  void note_first_of_pid(const Packet& packet);

  InputSender sender_;
  bool joining_ = true;
  LocalTime first_arrival_ = kNever;
  std::vector<Pid> pids_;
  unsigned first_counter_ = 0;
  /// What has come so far is not how a muxer begins.
  bool in_mid_stream_ = false;
  bool stopped_ = false;
  LocalTime cuts_anywhere_until_ = kLongAgo;
};

}  // namespace lockstep::ts
