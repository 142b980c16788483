#include "app/config/opening_hours.h"

#include <algorithm>
#include <array>
#include <regex>

namespace lockstep {
namespace {

constexpr size_t kLongestText = 300;

/// Monday is 0, and a word that is no day is 7.
int day_named(const std::string& word) {
  constexpr std::array<std::string_view, 7> kDays{"Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"};
  return static_cast<int>(std::ranges::find(kDays, word) - kDays.begin());
}

}  // namespace

bool OpeningHours::add_span(std::string_view text) {
  static const std::regex kSpan(
      R"( *(?:(\w{3})(?:-(\w{3}))? +)?(\d?\d):([0-5]\d) *- *(\d?\d):([0-5]\d) *)");
  std::match_results<std::string_view::const_iterator> parts;
  if (!std::regex_match(text.begin(), text.end(), parts, kSpan)) return false;
  const auto minute_at = [&](size_t part) {
    return (60 * std::stoi(parts[part])) + std::stoi(parts[part + 1]);
  };
  const int first_day = parts[1].matched ? day_named(parts[1]) : 0;
  const int last_day = parts[2].matched ? day_named(parts[2]) : parts[1].matched ? first_day : 6;
  const int from = minute_at(3);
  const int until = minute_at(5);
  if (std::max(first_day, last_day) > 6 || from >= kMinutesInDay || until > kMinutesInDay ||
      from == until) {
    return false;
  }
  // A span that ends before it begins runs on into the next day.
  const int length = until - from + (until < from ? kMinutesInDay : 0);
  for (int day = first_day; day <= last_day + (last_day < first_day ? 7 : 0); ++day) {
    for (int minute = from; minute < from + length; ++minute)
      is_open_.set(((day * kMinutesInDay) + minute) % is_open_.size());
  }
  return true;
}

std::optional<OpeningHours> OpeningHours::parse(std::string_view text) {
  // The library would also take a file's path, or "localtime", which differs from host to host.
  static const std::regex kZone(R"([A-Z][\w+-]*(/[\w+-]+)*)");
  const size_t last_blank = text.rfind(' ');
  if (text.size() > kLongestText || last_blank == std::string_view::npos) return {};
  OpeningHours hours;
  const std::string zone(text.substr(last_blank + 1));
  if (!std::regex_match(zone, kZone) || !cctz::load_time_zone(zone, &hours.zone_)) return {};
  for (size_t from = 0; from <= last_blank;) {
    const size_t end = std::min(text.find(',', from), last_blank);
    if (!hours.add_span(text.substr(from, end - from))) return {};
    from = end + 1;
  }
  return hours;
}

bool OpeningHours::is_open(UtcTime date) const {
  const cctz::time_point<cctz::seconds> second(
      std::chrono::floor<cctz::seconds>(date.time_since_epoch()));
  const cctz::civil_second local = cctz::convert(second, zone_);
  const int day = static_cast<int>(cctz::get_weekday(cctz::civil_day(local)));
  return is_open_[(day * kMinutesInDay) + (60 * local.hour()) + local.minute()];
}

}  // namespace lockstep
