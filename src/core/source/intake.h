#pragma once

#include <deque>

#include "core/marks/openings.h"
#include "core/ts/framer.h"

namespace lockstep {

/// The recent frames of a source's own input, kept whether or not it leads.
class Intake final : public FrameSink {
 public:
  struct Piece {
    LocalTime capture{};
    FrameTraits traits;
    bool ended = false;
    Bytes bytes;
    /// As in a Frame, once it has ended.
    Bytes opening;
  };
  /// Counts frames since the process started.
  using Serial = std::uint64_t;

  void begin_frame(LocalTime now, LocalTime capture) override;
  void add_bytes(LocalTime now, ByteView bytes, bool keyframe) override;
  void end_frame(LocalTime now, const FrameTraits& traits) override;

  /// Keeps the open frame and those from `keep` on, however old.
  void drop_before(LocalTime capture, Serial keep);

  [[nodiscard]] Serial begin_serial() const { return begin_; }
  [[nodiscard]] Serial end_serial() const { return begin_ + frames_.size(); }
  [[nodiscard]] bool holds(Serial serial) const {
    return serial >= begin_ && serial < end_serial();
  }
  Piece& operator[](Serial serial) { return frames_[serial - begin_]; }
  const Piece& operator[](Serial serial) const { return frames_[serial - begin_]; }

  [[nodiscard]] LocalTime newest_at() const { return newest_at_; }
  /// When the input last lost something.
  [[nodiscard]] LocalTime damaged_at() const { return damaged_at_; }

 private:
  std::deque<Piece> frames_;
  Openings openings_;
  Serial begin_ = 0;
  LocalTime newest_at_ = kLongAgo;
  LocalTime damaged_at_ = kLongAgo;
};

}  // namespace lockstep
