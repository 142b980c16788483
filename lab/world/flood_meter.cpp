#include "lab/world/flood_meter.h"

#include <algorithm>
#include <utility>

namespace lockstep::lab {
namespace {

/// Senders cannot know at once that a line has narrowed. What they send meanwhile may be many
/// seconds' worth, so a spell that begins within this time is judged by its lightest second.
constexpr Duration kTimeToLearn = 2s;
constexpr Duration kRateStep = 10ms;

}  // namespace

void FloodMeter::end_second(Pressure& pressure) {
  Second& last = spell_.emplace_back(8 * static_cast<double>(std::exchange(offered_bytes_, 0)));
  for (const TrueTime end = second_begin_ + 1s; second_begin_ < end; second_begin_ += kRateStep)
    last.room_bits += rate_.bps_at(second_begin_) * to_seconds(kRateStep);
  if (std::ssize(spell_) > kFloodLasts.count()) spell_.pop_front();

  const TrueTime from = second_begin_ - kFloodLasts;
  if (from < std::max(begin_, kMeasuredStart) || second_begin_ > measured_end_) return;
  Second whole;
  double lightest = INFINITY;
  for (const auto& [offered_bits, room_bits] : spell_) {
    whole = {whole.offered_bits + offered_bits, whole.room_bits + room_bits};
    lightest = std::min(lightest, offered_bits / room_bits);
  }
  const double offered =
      from < begin_ + kTimeToLearn ? lightest : whole.offered_bits / whole.room_bits;
  pressure.most_offered = std::max(pressure.most_offered, offered);
  if (offered > kFloodedAbove && pressure.flooded_spells++ == 0) pressure.first_flooded = from;
}

}  // namespace lockstep::lab
