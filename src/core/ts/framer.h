#pragma once

#include <memory>
#include <string>

#include "core/base/event.h"
#include "core/base/frame.h"

namespace lockstep {

/// A feed that stays above this for more than a moment is refused.
inline constexpr double kMaxFeedBps = 200e6;

/// Receives each frame piece by piece, as its bytes come in.
class FrameSink {
 public:
  virtual ~FrameSink() = default;
  /// `capture` rises from frame to frame.
  virtual void begin_frame(LocalTime now, LocalTime capture) = 0;
  /// Whole 188-byte packets, kMaxFrameBytes at most in all. `keyframe` is what is known so far.
  virtual void add_bytes(LocalTime now, ByteView bytes, bool keyframe) = 0;
  virtual void end_frame(LocalTime now, const FrameTraits& traits) = 0;
};

struct InputStatus {
  bool receiving = false;
  /// Such as "H.264 on PID 256", or "no video: cut every 20 ms".
  std::string format;
  std::uint64_t bytes = 0;
  std::uint64_t frames = 0;
  std::uint64_t damaged_frames = 0;
  /// The recent worst from a frame's capture time until it was known to be whole.
  Duration budget_eaten{};
};

struct InputSender {
  /// It may have started before we listened. If it opens in the middle of a frame, that frame is
  /// damaged, whereas a sender that itself starts there has lost nothing.
  bool under_way = false;
  /// Its transport does not tell of every loss, as raw UDP does not.
  bool may_hide_loss = true;
  /// A file or a pipe, where a stop is never an outage.
  bool is_local = false;
};

/// Cuts a live transport stream into frames and gives each its capture time.
class Framer {
 public:
  /// Until it is told of a sender, it assumes one that is under way over raw UDP.
  Framer(FrameSink& sink, EventSink& events);
  ~Framer();
  Framer(const Framer&) = delete;
  Framer& operator=(const Framer&) = delete;

  /// The stream's next bytes, cut anywhere. If nothing noted when they reached this machine, they
  /// may have waited for up to `doubt` before `arrived`, and the DTS decides.
  void handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt = {});
  /// The transport knows that bytes are missing here.
  void handle_loss(LocalTime now);
  /// What follows comes from a new connection or sender.
  void handle_restart(LocalTime now, InputSender sender = {});

  /// Ends the open frame when the input has stopped.
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

  [[nodiscard]] InputStatus status(LocalTime now) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
