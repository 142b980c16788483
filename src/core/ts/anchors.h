#pragma once

// What may tie two copies of a stream together, for the merge of legs and for loans between sources
// alike.
//
// Equal packets prove nothing: padding, tables, a steady tone and a still picture all recur, and
// two encoders may pass on one sound track. Only the first packet of a picture names its place,
// since it bears the picture's time stamp. That is an anchor. From there a place is carried on by
// packets that follow equally in both copies.

#include <bitset>

#include "core/ts/tables.h"

namespace lockstep::ts {

class Anchors {
 public:
  /// Takes the packets of one copy in order.
  void note(const Packet& packet);

  [[nodiscard]] bool is_anchor(const Packet& packet) const;
  /// Whether it is part of what an anchor begins.
  [[nodiscard]] bool is_anchored(const Packet& packet) const {
    return pids_[packet.pid()] && packet.has_payload();
  }

 private:
  [[nodiscard]] bool lists_no_video() const;

  Tables tables_;
  std::bitset<kNullPid + 1> pids_;
  bool has_had_video_ = false;
  std::optional<Ticks> first_stamp_;
  /// The stream lists no video, or has run for a while and shown none, so its sound has to do.
  bool goes_by_sound_ = false;
};

}  // namespace lockstep::ts
