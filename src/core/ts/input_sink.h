#pragma once

// The border between transports and the stream. What may be concluded from a break depends on the
// transport, so each says what it knows: where bytes are missing, and whether it would know.

#include <limits>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "core/ts/leg_status.h"
#include "core/ts/tables.h"

namespace lockstep {

struct InputSender {
  /// It may have started before we listened, so its first tables may be the tail of a frame.
  bool under_way = false;
  /// Its transport does not tell of every loss, as raw UDP does not.
  bool may_hide_loss = true;
  /// The last sender's open picture has taken in the tail of another.
  bool spoils_picture = false;
  /// How many were left out before its first, if the transport has counted them.
  size_t skipped_frames = 0;
  /// How long its first picture can wait and still be in time.
  Duration slack = kForever;
  /// It plays a file in a loop.
  bool is_slate = false;
  /// It is a pipe or a file, whose reader keeps it to the pace of its stamps.
  bool is_pipe = false;
  /// It may have held even the start of its stream back, until its call was answered.
  bool is_connected = false;
  /// It takes over at a keyframe, and nothing says how many frames lie between it and the last one.
  bool is_cut = false;
  /// Of its first picture, if that is a keyframe. A stream that shows none is cut anywhere.
  std::optional<ts::Pid> keyframe_pid;
  /// Of that keyframe, which comes before the sender's tables.
  ts::VideoCodec codec = ts::VideoCodec::kOther;
};

/// Takes one transport stream in order, and what its transport knows about breaks in it.
class InputSink {
 public:
  static constexpr size_t kUnknownLoss = std::numeric_limits<std::uint32_t>::max();

  virtual ~InputSink() = default;

  /// The stream's next bytes, cut anywhere. If nothing noted when they reached this machine, they
  /// may have waited for up to `doubt` before `arrived`.
  virtual void handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes,
                            Duration doubt = {}) = 0;
  /// Up to that many bytes are missing here.
  virtual void handle_loss(LocalTime now, size_t most_bytes = kUnknownLoss) = 0;
  /// What follows comes from a new connection or sender.
  virtual void handle_restart(LocalTime now, InputSender sender = {}) = 0;
  /// From here to the next restart, the stream may come by a leg that does not tell of every loss.
  virtual void expect_hidden_loss() {}
  /// If the stream has paused, a slower leg will have come to that place by then.
  virtual void expect_more(LocalTime /*by*/) {}
  /// Until when another source's input has stood in for this one. It is `now` while it can.
  [[nodiscard]] virtual LocalTime borrowed_until(LocalTime /*now*/) const { return kLongAgo; }
  /// The state of the legs that the stream comes by, for the node's status.
  virtual void handle_legs(std::vector<LegStatus> legs) = 0;
};

}  // namespace lockstep
