#include "core/link/line_status.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep {
namespace {

/// Time for a new link to open all of its paths, across the world and with some loss.
constexpr Duration kOpeningTime = 2s;

}  // namespace

std::vector<LineStatus> describe_lines(LocalTime now, const FeedLinks& links) {
  const std::vector<LineSettings>& settings = links.lines();
  if (settings.size() == 1) return {};
  const auto& counters = links.counters().lines;
  std::vector<LineStatus> lines;
  for (size_t index = 0; index < settings.size(); ++index) {
    const LineCounters& line = counters.at(index);
    // If all lines fall silent together, none has been outlasted by another.
    const auto outlasts = [&](const LineCounters& other) {
      return other.is_answered(now) &&
             other.answered_at > std::max(other.answered_since + kOpeningTime,
                                          line.answered_at + LineCounters::kLongestSilence);
    };
    LineState state = LineState::kUnknown;
    if (std::ranges::any_of(counters, outlasts)) {
      state = LineState::kDead;
    } else if (line.is_answered(now)) {
      state = LineState::kAlive;
    }
    lines.push_back({settings[index].name, settings[index].costly, state, line.bytes_sent,
                     line.bytes_received});
  }
  return lines;
}

std::vector<std::string> link_troubles(LocalTime now, const FeedLinks& links) {
  const std::vector<LineStatus> lines = describe_lines(now, links);
  const bool has_spare = std::ranges::count(lines, LineState::kAlive, &LineStatus::state) > 1;
  std::vector<std::string> troubles;
  for (const LineStatus& line : lines) {
    if (line.state != LineState::kDead) continue;
    troubles.push_back(
        fmt::format("the line {} is dead{}", line.name, has_spare ? "" : ", so there is no spare"));
  }
  if (const std::optional<Duplicate> duplicate = links.duplicate(now)) {
    const auto& hosts = duplicate->hosts;
    troubles.push_back(hosts.empty()
                           ? "another host runs with this node's key, and has its name"
                           : fmt::format("the hosts at {} and {} have one key",
                                         hosts.front().to_string(), hosts.back().to_string()));
  }
  return troubles;
}

}  // namespace lockstep
