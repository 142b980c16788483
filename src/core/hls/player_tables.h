#pragma once

// HLS players read tables far more simply than a broadcast decoder does. hls.js takes the first
// entry of the PAT for the program, even if that is the network's, and takes every packet on the
// PMT's PID for a whole PMT. So in HLS each packet of those two PIDs is one whole, simple table.
//
// A packet that is one already passes unchanged, as all of ffmpeg's and GStreamer's usual ones do.
// Any other is replaced by one that is made from the tables in the segment's signed opening. It
// keeps its counter, so the counters run on as the encoder's did. No other packet is touched.

#include <bitset>

#include "core/ts/tables.h"

namespace lockstep {

class PlayerTables {
 public:
  enum class Outcome : std::uint8_t {
    kUnchanged,
    kReplaced,
    /// Edges that have the segment's opening may make other bytes of it.
    kUnsure,
  };

  /// Starts a segment, and returns the packets that belong in front of its first frame.
  Bytes open_segment(ByteView opening);
  /// Starts a segment whose tables this edge does not know.
  void miss_opening() { is_sure_ = false; }
  /// Takes whole packets of the segment.
  Outcome replace_in(std::span<std::uint8_t> packets);

 private:
  [[nodiscard]] bool passes_under_any_tables(const ts::Packet& packet) const;
  [[nodiscard]] bool is_table(const ts::Packet& packet) const;
  [[nodiscard]] bool is_simple(const ts::Packet& packet) const;
  [[nodiscard]] Bytes replacement_for(const ts::Packet& packet, unsigned counter) const;

  /// Both are empty if the last opening had no tables.
  Bytes pat_;
  Bytes pmt_;
  ts::ListedProgram program_;
  bool is_sure_ = false;
  /// Those on which the last unit to start was no PMT.
  std::bitset<ts::kNullPid + 1> other_pids_;
};

}  // namespace lockstep
