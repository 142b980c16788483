#pragma once

// A reload can change how an output cuts and counts its datagrams, while its receiver stays. That
// one drops all that seems older than what it has had, for up to 32,768 datagrams. So the new
// numbers are joined to the old ones here.

#include <optional>
#include <span>
#include <tuple>

#include "core/base/time.h"
#include "core/input/rtp.h"

namespace lockstep {

class RtpSeam {
 public:
  /// Paced and unpaced stamps differ by a decoder's buffer at most. One that seems further behind
  /// has wrapped, or is another feed's.
  static constexpr Duration kLongestHold = 10s;

  /// What follows is another output's. If it `has_twins` it must come to its own numbers, and gets
  /// there by jumping forward, in several goes if need be. Otherwise it counts on from the last.
  void begin(bool has_twins);
  /// Like begin(), after a restart: the receiver has had no number above `sequence`.
  void begin_after(std::uint16_t sequence, bool has_twins);
  /// Every header passes through here, in order, and a frame's together.
  void pass(std::span<io::RtpHeader> headers);

  static auto fields(auto& self) {
    return std::tie(self.last_, self.is_open_, self.has_twins_, self.is_last_a_bound_,
                    self.holds_stamp_, self.shift_, self.set_out_, self.landed_at_);
  }

 private:
  struct Numbers {
    std::uint16_t sequence = 0;
    std::uint32_t stamp = 0;

    static auto fields(auto& self) { return std::tie(self.sequence, self.stamp); }
  };

  /// Sets `shift_` for a frame whose own first numbers are these, and that follows `last`.
  void move_on(Numbers own, std::uint16_t last);

  std::optional<Numbers> last_;
  bool is_open_ = false;
  bool has_twins_ = false;
  /// The last number may be far above what the receiver has had, so no jump may be added to it.
  bool is_last_a_bound_ = false;
  /// The new stamps have not yet caught up.
  bool holds_stamp_ = false;
  std::uint16_t shift_ = 0;
  /// The last number before its first jump, and its own stamp then and at its latest jump.
  std::optional<Numbers> set_out_;
  std::optional<std::uint32_t> landed_at_;
};

}  // namespace lockstep
