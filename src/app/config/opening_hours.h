// When a site is open, in its own time zone. A shop switches its host off for the night, and that
// must page nobody.
#pragma once

#include <cctz/time_zone.h>

#include <bitset>
#include <optional>
#include <string_view>

#include "core/base/time.h"

namespace lockstep {

class OpeningHours {
 public:
  static constexpr std::string_view kRule =
      R"(days, times and a time zone, as in "Mon-Fri 09:00-18:00, Sat 12:00-02:00 Europe/Oslo")";

  /// Nothing if it breaks kRule, or if this machine does not know the zone.
  static std::optional<OpeningHours> parse(std::string_view text);

  [[nodiscard]] bool is_open(UtcTime date) const;

 private:
  static constexpr int kMinutesInDay = 24 * 60;

  bool add_span(std::string_view text);

  cctz::time_zone zone_;
  /// By the minute of the week, from Monday's midnight.
  std::bitset<size_t{7} * kMinutesInDay> is_open_;
};

}  // namespace lockstep
