#include "lab/real/lab_lag.h"

#include <fmt/format.h>

namespace lockstep::lab {
namespace {

/// About the silence after which a node turns to another supplier.
constexpr Duration kLongPause = 50ms;
/// Half the jitter of most scenarios.
constexpr Duration kMostMeanLateness = 1ms;
/// The checker looks no further from a frame for the line that tells of it.
constexpr Duration kMostLogLag = 300ms;

}  // namespace

std::vector<std::string> LabLag::failings() const {
  std::vector<std::string> list;
  const Duration mean = emulator.total / std::max<std::uint64_t>(emulator.packets, 1);
  if (emulator.worst > kLongPause || mean > kMostMeanLateness) {
    list.push_back(fmt::format("it delivered packets {:.1f} ms late in the mean, and up to {:.0f}",
                               to_ms(mean), to_ms(emulator.worst)));
  }
  if (overflowed > 0) list.push_back(fmt::format("its sockets lost {} packets", overflowed));
  if (encoder > kLongPause)
    list.push_back(fmt::format("its encoders were up to {:.0f} ms late", to_ms(encoder)));
  if (agenda > kMostLogLag)
    list.push_back(fmt::format("it read no log and made no fault for {:.0f} ms", to_ms(agenda)));
  return list;
}

}  // namespace lockstep::lab
