#pragma once

// Reads the sections on one PID, and writes others in their place.
//
// Each of the encoder's packets is replaced by one with the same counter, so the counters run on,
// and are the same at edges that started at different times. A new section begins in the first
// packet that the old one has in the frame where it ends. What does not fit there follows in the
// PID's next packets, and packets that are left over are stuffing.

#include <tuple>

#include "core/ts/tables.h"

namespace lockstep {

class TablePid {
 public:
  explicit TablePid(ts::Pid pid = 0) : pid_(pid) {}

  [[nodiscard]] ts::Pid pid() const { return pid_; }
  /// Whether the packet goes on with a section whose start was not seen.
  [[nodiscard]] bool lacks_start_of(const ts::Packet& packet) const {
    return unfinished_.empty() && !packet.starts_unit();
  }
  /// The sections that end in a packet with a payload.
  std::vector<Bytes> read(const ts::Packet& packet);
  /// What was read was no part of the stream, so the next packet does not go on from it.
  void break_off() { unfinished_.clear(); }

  void begin_frame();
  /// Appends the replacement for a packet with a payload. `sections` are joined, and take the place
  /// of those that ended in it.
  void replace(const ts::Packet& packet, ByteView sections, Bytes& frame);
  /// Whether it has stuffed a packet of this frame in which an edge that began sooner may have the
  /// rest of a section.
  [[nodiscard]] bool may_owe_rest() const { return !has_written_ && !places_.empty(); }
  void drop_rest() { rest_.clear(); }

  /// The section, in packets that the PID's first one in this frame follows.
  void append_repeat(Bytes& out, ByteView section, bool is_discontinuity) const;

  /// In an upgrade it passes to the next release, so it can only grow.
  static auto fields(auto& self) {
    return std::tie(self.pid_, self.unfinished_, self.rest_, self.has_written_, self.counter_);
  }

 private:
  void fill(MutableBytes packet, bool starts_unit);

  ts::Pid pid_;
  /// The packets since the last that started a section.
  Bytes unfinished_;
  /// Of the new sections, what has had no room yet.
  Bytes rest_;
  bool has_written_ = false;
  /// Of the last packet, and of the last before this frame.
  std::uint8_t counter_ = 0;
  std::optional<std::uint8_t> counter_before_;
  /// Where in this frame the packets of the unfinished section were put.
  std::vector<size_t> places_;
};

void append_null(Bytes& out);
/// A packet with nothing but the PCR of `packet`, which has one.
void append_clock_of(const ts::Packet& packet, Bytes& out);

}  // namespace lockstep
