#pragma once

#include <deque>

#include "lab/world/line_queue.h"

namespace lockstep::lab {

inline constexpr double kFloodedAbove = 1.1;
inline constexpr std::chrono::seconds kFloodLasts = 5s;

/// How hard one direction of a line was pressed, over spells of kFloodLasts in measured time.
struct Pressure {
  /// In the worst spell: what it was offered, over what it could carry.
  double most_offered = 0;
  /// A spell begins each second.
  std::uint64_t flooded_spells = 0;
  TrueTime first_flooded{};
};

/// Compares what one direction of a line is offered with its rate, while one limit holds.
class FloodMeter {
 public:
  FloodMeter(const LineRate& rate, TrueTime begin, TrueTime measured_end)
      : rate_(rate), begin_(begin), measured_end_(measured_end), second_begin_(begin) {}

  /// Also adds to `pressure` the spells that have ended by `now`.
  void add(TrueTime now, size_t ip_bytes, Pressure& pressure) {
    while (now >= second_begin_ + 1s) end_second(pressure);
    offered_bytes_ += ip_bytes;
  }

 private:
  struct Second {
    double offered_bits = 0;
    double room_bits = 0;
  };

  void end_second(Pressure& pressure);

  LineRate rate_;
  TrueTime begin_;
  TrueTime measured_end_;
  TrueTime second_begin_;
  std::uint64_t offered_bytes_ = 0;
  std::deque<Second> spell_;
};

}  // namespace lockstep::lab
