#pragma once

// Remembers when the stream's bytes came, for as long as they wait to be cut into packets. A packet
// counts as having come with its last byte, however long the search for packets held it.

#include <algorithm>
#include <cstdint>
#include <deque>

#include "core/base/time.h"

namespace lockstep::ts {

class Arrivals {
 public:
  struct Piece {
    LocalTime arrived = kLongAgo;
    /// It may have come up to this much earlier.
    Duration doubt{};
    /// How many bytes the stream has had with it.
    std::uint64_t end = 0;

    [[nodiscard]] LocalTime earliest() const { return arrived - doubt; }
  };

  /// No piece counts as earlier than the one before it.
  void add(LocalTime arrived, Duration doubt, size_t size) {
    newest_ = {std::max(arrived, newest_.arrived), doubt, newest_.end + size};
    pieces_.push_back(newest_);
  }

  /// The piece that brought the stream up to that many bytes.
  [[nodiscard]] const Piece& reaching(std::uint64_t end) const {
    return *std::ranges::lower_bound(pieces_, end, {}, &Piece::end);
  }

  void forget_all_but(size_t last_bytes) {
    while (!pieces_.empty() && pieces_.front().end + last_bytes <= newest_.end) pieces_.pop_front();
  }

  [[nodiscard]] const Piece& newest() const { return newest_; }

 private:
  std::deque<Piece> pieces_;
  Piece newest_;
};

}  // namespace lockstep::ts
