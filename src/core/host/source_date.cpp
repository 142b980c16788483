#include "core/host/source_date.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep {
namespace {

/// A peer's date comes with its handshake, and is late by that packet's time on the way.
constexpr Duration kSameDate = 2s;

bool are_alike(UtcTime one, UtcTime other) {
  return one < other + kSameDate && other < one + kSameDate;
}

size_t count_alike(const std::vector<UtcTime>& dates, UtcTime date) {
  return std::ranges::count_if(dates, [date](UtcTime other) { return are_alike(date, other); });
}

/// What at least two of `dates`, and over half of them, agree on.
std::optional<UtcTime> shared_by_most(const std::vector<UtcTime>& dates) {
  const UtcTime median = median_of(dates);
  const size_t alike = count_alike(dates, median);
  return alike >= 2 && 2 * alike > dates.size() ? std::optional(median) : std::nullopt;
}

}  // namespace

UtcTime median_of(std::vector<UtcTime> dates) {
  if (dates.empty()) return {};
  const auto median = dates.begin() + ((std::ssize(dates) - 1) / 2);
  std::ranges::nth_element(dates, median);
  return *median;
}

UtcTime SourceDate::choose(LocalTime now, UtcTime own, const std::vector<UtcTime>& peers,
                           const std::vector<UtcTime>& nearby) {
  const UtcTime so_far = date_at_zero_ ? *date_at_zero_ + now.time_since_epoch() : own;
  UtcTime chosen = own;
  if (!peers.empty() && count_alike(peers, own) + count_alike(nearby, own) == 0) {
    const UtcTime likeliest = shared_by_most(peers).value_or(so_far);
    // Peers come and go, and the date must not jump a little with each.
    if (!are_alike(own, likeliest)) chosen = are_alike(so_far, likeliest) ? so_far : likeliest;
  }
  date_at_zero_ = chosen - now.time_since_epoch();
  if (!std::exchange(is_overruled_, chosen != own) && is_overruled_) {
    events_.report({Severity::kWarning, "date_overruled",
                    fmt::format("no other host shares this host's date, which is {:+.0f} s from "
                                "the one that rights and records go by; check its clock",
                                to_seconds(own - chosen))});
  }
  return chosen;
}

}  // namespace lockstep
