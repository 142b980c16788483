#include "core/telemetry/match_log.h"

namespace lockstep {
namespace {

constexpr Duration kOldestMatch = 7 * 24h;
constexpr Duration kStepOfOpenMatch = 10min;

}  // namespace

Entry match_entry(const Viewpoint& here, const std::string& name, Period period) {
  return {.kind = std::string(kMatchEntry),
          .from = period.from,
          .to = period.until,
          .subject = name,
          .dating = here.dating,
          .issued = here.date,
          .decided = here.place_in_log()};
}

void MatchLog::follow(const Viewpoint& here, std::vector<Entry>& entries) {
  if (!here.roll.plan) return;
  const auto record = [&](const std::string& name, Period period, bool goes_on) {
    if (period.until < here.date - kOldestMatch || std::exchange(recorded_[name], period) == period)
      return;
    entries.push_back(match_entry(here, name, period));
    if (goes_on) entries.back().message = "it goes on without this feed";
  };
  for (const Rights::Match& match : here.roll.plan->matches) {
    auto [from, until] = match.period;
    if (from > here.date || std::ranges::count(match.feeds, here.feed) == 0) continue;
    // An entry needs an end, so that of a match with none in sight is kept just ahead.
    if (until > from + kLongestEntry) {
      const auto steps = 1 + ((here.date - from) / kStepOfOpenMatch);
      until = from + std::min(steps * kStepOfOpenMatch, kLongestEntry);
    }
    record(match.name, {from, until}, false);
  }
  for (const auto& [name, period] : recorded_) {
    const Rights::Match* match = here.roll.plan->find_match(name);
    const bool goes_on = match != nullptr && match->period.from <= here.date;
    const bool is_here = goes_on && std::ranges::count(match->feeds, here.feed) > 0;
    if (period.contains(here.date) && !is_here) record(name, {period.from, here.date}, goes_on);
  }
}

}  // namespace lockstep
