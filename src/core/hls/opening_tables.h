#pragma once

#include <optional>

#include "core/hls/marks.h"
#include "core/ts/tables.h"

namespace lockstep {

/// Follows a feed's PAT and PMT, so that they can be repeated in front of a keyframe. A frame
/// starts with its picture, and a player that starts there must first know the tables.
class OpeningTables {
 public:
  /// Takes each frame's bytes in turn.
  void add(ByteView frame);

  /// Describes the packets that belong in front of the last frame added.
  [[nodiscard]] TablesMark mark() const;

  /// Those packets, or nothing if the tables known here are not the ones marked.
  [[nodiscard]] std::optional<Bytes> packets(const TablesMark& mark) const;

  /// Of the main program; none until its PMT has come.
  [[nodiscard]] std::vector<ts::Stream> tracks() const;

 private:
  struct Counters {
    unsigned pat = 0;
    unsigned pmt = 0;
  };

  [[nodiscard]] std::uint32_t hash() const;

  ts::Tables tables_;
  Counters newest_;
  Counters before_frame_;
};

}  // namespace lockstep
