#pragma once

// SMPTE ST 2022-1 lays consecutive RTP datagrams out in a matrix, row by row, and sends the XOR of
// each column, and perhaps of each row, to ports of their own. A row repairs a stray loss soon, and
// the columns repair a burst as long as a row. journal/smpte-fec.md has the reasons for our
// choices.

#include <cstdint>

namespace lockstep::fec {

/// How far above the media's port each kind of FEC goes.
inline constexpr std::uint16_t kColumnPortOffset = 2;
inline constexpr std::uint16_t kRowPortOffset = 4;

struct Matrix {
  /// The standard's L and D. The defaults are ffmpeg's.
  unsigned columns = 5;
  unsigned rows = 5;
  bool has_row_fec = true;

  [[nodiscard]] unsigned size() const { return columns * rows; }
  [[nodiscard]] std::uint16_t last_port_offset() const {
    return has_row_fec ? kRowPortOffset : kColumnPortOffset;
  }

  bool operator==(const Matrix&) const = default;
};

}  // namespace lockstep::fec
