#pragma once

// The way from an encoder's bytes to frames. The Aligner finds packets, the Cutter says where a
// picture starts, the PictureCheck whether it is whole, and the CaptureClock when it was taken.
// A frame's bytes go on as they come, since waiting for its end would spend the latency that
// repairs need.

#include <algorithm>
#include <memory>
#include <string>

#include "core/base/event.h"
#include "core/base/frame.h"
#include "core/ts/counter.h"
#include "core/ts/input_sink.h"
#include "core/ts/packet.h"

namespace lockstep {

/// A feed that stays above this for more than a moment is refused.
inline constexpr double kMaxFeedBps = 200e6;

/// Receives each frame piece by piece, as its bytes come in.
class FrameSink {
 public:
  virtual ~FrameSink() = default;
  /// `capture` rises from frame to frame. `follows_loss`: video has been lost since the last
  /// picture began, and the stream has run on meanwhile.
  virtual void begin_frame(LocalTime now, LocalTime capture, bool follows_loss) = 0;
  /// So many frames are missing before the one that begins next, whatever pictures' stamps say.
  /// It is called before each picture and each cut of a stream without video, and no other frame.
  virtual void note_skipped(size_t /*frames*/) {}
  /// The frame that begins next is later than its stamps say, as are all after it.
  virtual void note_later_line() {}
  /// Whether the frames that begin from now on are a slate's.
  virtual void note_slate(bool /*is_slate*/) {}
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
  std::vector<LegStatus> legs;

  /// Bytes come, but the pictures have stopped on every leg.
  [[nodiscard]] bool lacks_pictures() const {
    return std::ranges::any_of(legs, &LegStatus::lacks_pictures) &&
           std::ranges::all_of(
               legs, [](const LegStatus& leg) { return leg.lacks_pictures || !leg.receiving; });
  }
};

/// Cuts a live transport stream into frames and gives each its capture time.
class Framer final : public InputSink {
 public:
  /// Until it is told of a sender, it assumes one that is under way over raw UDP.
  Framer(FrameSink& sink, EventSink& events);
  ~Framer() override;
  Framer(const Framer&) = delete;
  Framer& operator=(const Framer&) = delete;

  void handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt = {}) override;
  void handle_loss(LocalTime now, size_t most_bytes = kUnknownLoss) override;
  void handle_restart(LocalTime now, InputSender sender = {}) override;
  void expect_hidden_loss() override;
  void expect_more(LocalTime by) override;
  void handle_legs(std::vector<LegStatus> legs) override;

  /// What the latency leaves for waits on this side of the source.
  void set_slack(Duration slack);
  /// The oscillator has jumped, so past arrivals are no guide to capture times.
  void forget_arrivals();

  /// Ends the open frame when the input has stopped.
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

  [[nodiscard]] InputStatus status(LocalTime now) const;
  [[nodiscard]] const ts::PacketCounters& counters() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
