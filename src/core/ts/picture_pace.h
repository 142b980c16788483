#pragma once

// Counts the pictures that are missing before each one: as many as the stream has room for, at its
// recent pace, since the last picture that shows the same clock. That is the DTS or the PCR,
// whichever was shown more lately. Capture times count nothing, since an encoder may stutter or
// stop inside a loss. They show only that there is a hole.

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/ts/packet.h"

namespace lockstep::ts {

/// The recent steps from one frame to the next.
class Steps {
 public:
  void add(Ticks step);
  void clear() { all_.clear(); }
  /// The usual step, if most are within one part in `strictness` of it.
  [[nodiscard]] std::optional<Ticks> period(int strictness = 4) const;
  /// 0 if there are none.
  [[nodiscard]] Ticks mean() const;
  [[nodiscard]] Ticks longest() const;

 private:
  std::vector<Ticks> all_;
};

class PicturePace {
 public:
  struct Room {
    /// By a clock that keeps a period.
    std::int64_t pictures = 0;
    /// No such clock says how many were lost, if any were, and there is room for some.
    bool is_hole = false;
  };

  /// Whether a frame that begins with this packet begins with a picture. A stream without video has
  /// only keyframes, and a scrambled packet does not show what it holds.
  [[nodiscard]] bool is_picture(const Packet& first, bool keyframe) const;

  /// Takes each picture's first packet, with the place that it has if none is missing. Returns the
  /// room before it.
  Room add(const Packet& first, LocalTime capture, std::int64_t place, bool follows_loss);
  /// A hole of unknown size lies before the last picture, so no clock counts across it.
  void note_hole();
  /// The last picture has been given a place so much later.
  void move_last(std::int64_t places);

  /// Whether the last picture's DTS showed that none is missing before it.
  [[nodiscard]] bool has_stepped_as_usual() const { return has_stepped_as_usual_; }
  [[nodiscard]] bool has_pace() const { return clocks_[kCapture].steps.mean() > 0 || period(); }
  /// The usual step between the pictures' DTS, if each has its own and they keep to one.
  [[nodiscard]] std::optional<Ticks> period() const;

 private:
  enum Kind : std::uint8_t { kDts, kPcr, kCapture, kKinds };
  struct Reading {
    std::int64_t place = 0;
    Ticks ticks = 0;
    Ticks capture = 0;
  };
  struct Clock {
    std::optional<Reading> last;
    /// For one picture, where none was lost.
    Steps steps;
    /// Since the last that showed it, and whether there were any before that one.
    std::int64_t pictures_without = 0;
    bool is_sparse = false;
    bool has_leapt = false;
  };

  /// Nothing if that clock cannot say.
  [[nodiscard]] std::optional<Room> room_by(Kind kind, std::optional<Ticks> shown, Reading next,
                                            bool follows_loss) const;
  void read(Kind kind, std::optional<Ticks> shown, Reading next, bool follows_loss);

  std::array<Clock, kKinds> clocks_;
  std::optional<Ticks> last_dts_;
  bool has_stepped_as_usual_ = false;
};

}  // namespace lockstep::ts
