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
    if (!packet.has_payload() || packet.pid() == kNullPid || packet.has_error()) return;
    if (std::ranges::count(pids_, packet.pid()) > 0) return;
    if (pids_.empty()) first_counter_ = std::min(packet.counter(), 1U);
    pids_.push_back(packet.pid());
    // A muxer begins each PID with a whole unit, and counts them all from 0 or all from 1.
    is_tail_ |= !packet.starts_unit() || (under_way_ && packet.counter() != first_counter_);
  }
  /// A muxer also begins with a keyframe.
  void note_plain_picture() { is_tail_ |= under_way_; }

  [[nodiscard]] bool is_tail() const { return is_tail_; }

 private:
  bool under_way_;
  std::vector<Pid> pids_;
  unsigned first_counter_ = 0;
  bool is_tail_ = false;
};

}  // namespace lockstep::ts
