#include "app/config/units.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace lockstep {
namespace {

struct Quantity {
  double number = 0;
  std::string_view unit;
};

struct Scale {
  std::string_view unit;
  double factor = 1;
};

constexpr auto kNanoseconds = std::to_array<Scale>(
    {{"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}, {"d", 86'400e9}});
constexpr auto kPrefixes = std::to_array<Scale>(
    {{"", 1}, {"k", 1e3}, {"K", 1e3}, {"m", 1e6}, {"M", 1e6}, {"g", 1e9}, {"G", 1e9}});
constexpr auto kBitsASecond = std::to_array<std::string_view>({"bps", "bit/s", "b/s", "bit"});

std::string_view trim(std::string_view text) {
  // Text pasted from a document has a no-break space before the unit.
  for (const std::string_view space : {" ", "\u00a0"}) {
    while (text.starts_with(space)) text.remove_prefix(space.size());
    while (text.ends_with(space)) text.remove_suffix(space.size());
  }
  return text;
}

std::optional<Quantity> split(std::string_view text) {
  text = trim(text);
  double number = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (error != std::errc{} || !std::isfinite(number) || number < 0) return std::nullopt;
  return Quantity{number, trim({end, text.end()})};
}

}  // namespace

std::optional<Duration> parse_duration(std::string_view text) {
  const auto quantity = split(text);
  if (!quantity) return std::nullopt;
  const auto* scale = std::ranges::find(kNanoseconds, quantity->unit, &Scale::unit);
  if (scale == kNanoseconds.end()) return std::nullopt;
  const double nanoseconds = quantity->number * scale->factor;
  if (nanoseconds > static_cast<double>(kForever.count())) return std::nullopt;
  return Duration{std::llround(nanoseconds)};
}

std::optional<double> parse_bit_rate(std::string_view text) {
  const auto quantity = split(text);
  if (!quantity) return std::nullopt;
  for (const auto& [prefix, factor] : kPrefixes) {
    if (quantity->unit.starts_with(prefix) &&
        std::ranges::count(kBitsASecond, quantity->unit.substr(prefix.size())) > 0) {
      return quantity->number * factor;
    }
  }
  return std::nullopt;
}

}  // namespace lockstep
