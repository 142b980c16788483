#include "core/base/utc_text.h"

#include <fmt/chrono.h>

#include <regex>

namespace lockstep {

std::string utc_text(UtcTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(second.time_since_epoch().count()),
                     (time - second) / 1ms);
}

std::optional<UtcTime> parse_utc(std::string_view text) {
  using std::chrono::day, std::chrono::month, std::chrono::year;
  static const std::regex kForm(
      R"((2[01]\d\d|19[7-9]\d)-(\d\d)-(\d\d))"
      R"((?:[T ]([01]\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(\.\d{1,9})?)?)?Z?)");
  std::match_results<std::string_view::const_iterator> parts;
  if (!std::regex_match(text.begin(), text.end(), parts, kForm)) return std::nullopt;
  const auto part = [&](size_t index) { return parts[index].matched ? stoi(parts.str(index)) : 0; };
  const auto date = year(part(1)) / month(part(2)) / day(part(3));
  if (!date.ok()) return std::nullopt;
  const Duration fraction = parts[7].matched ? from_seconds(stod(parts.str(7))) : 0s;
  return std::chrono::sys_days(date) + part(4) * 1h + part(5) * 1min + part(6) * 1s + fraction;
}

}  // namespace lockstep
