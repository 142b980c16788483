#include "app/viewers/lineup.h"

#include <algorithm>

namespace lockstep {

Lineup::Selection Lineup::select(const ViewerTarget& target) const {
  Selection selected{.date_offset = date_offset};
  const auto add = [&](std::string_view name) {
    const auto served = feeds.find(name);
    selected.names.push_back(name);
    if (served != feeds.end()) selected.feeds.push_back(served->second);
    selected.is_expected |= served != feeds.end() || std::ranges::count(expected_feeds, name) > 0;
  };
  if (target.programme.empty()) {
    add(target.feed.empty() ? default_feed : target.feed);
  } else if (const auto found = access.programmes.find(target.programme);
             found != access.programmes.end()) {
    std::ranges::for_each(found->second, add);
  }
  return selected;
}

std::optional<UtcTime> Lineup::Selection::date(LocalTime now) const {
  std::optional<UtcTime> latest;
  for (const auto& feed : feeds) latest = std::max(latest, feed->time.date(now));
  return latest || !date_offset ? latest : UtcTime{now.time_since_epoch() + *date_offset};
}

std::optional<UtcTime> Lineup::Selection::due(LocalTime now) const {
  std::optional<UtcTime> earliest;
  for (const auto& feed : feeds) {
    if (const auto own = feed->time.due(now)) earliest = std::min(*own, earliest.value_or(*own));
  }
  return earliest;
}

}  // namespace lockstep
