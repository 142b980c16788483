#pragma once

// Judges what comes before a sender's first picture: the tables that open a stream, which must
// pass, or the tail of a frame whose head we missed, which must not.

#include <algorithm>
#include <vector>

#include "core/ts/packet.h"

namespace lockstep::ts {

class LeadIn {
 public:
  /// `under_way`: the sender may have started before we listened.
  explicit LeadIn(bool under_way) : under_way_(under_way) {}

  /// Takes each packet, up to the one that starts a picture.
  void add(const Packet& packet) {
    if (!packet.has_payload() || packet.pid() == kNullPid) return;
    if (std::ranges::count(pids_, packet.pid()) > 0) return;
    if (pids_.empty()) first_counter_ = std::min(packet.counter(), 1U);
    pids_.push_back(packet.pid());
    // A muxer begins each PID with a whole unit, and counts them all from 0 or all from 1.
    lacks_head_ |= !packet.starts_unit();
    runs_on_ |= packet.counter() != first_counter_;
  }
  /// A muxer also begins with a keyframe.
  void note_plain_picture() { runs_on_ = true; }

  [[nodiscard]] bool is_tail() const { return lacks_head_ || (under_way_ && runs_on_); }
  /// Whether its muxer began earlier, though the sender may be new, as a gateway is.
  [[nodiscard]] bool is_mid_stream() const { return lacks_head_ || runs_on_; }

 private:
  bool under_way_;
  std::vector<Pid> pids_;
  unsigned first_counter_ = 0;
  bool lacks_head_ = false;
  bool runs_on_ = false;
};

}  // namespace lockstep::ts
