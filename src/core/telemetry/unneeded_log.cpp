#include "core/telemetry/unneeded_log.h"

#include <utility>

namespace lockstep {
namespace {

/// Between ticks that are further apart, the host has stood still or the date has stepped.
constexpr Duration kLongestTick = 1s;
constexpr size_t kMostSpans = 256;

}  // namespace

void UnneededLog::tick(UtcTime due, bool is_unneeded) {
  const bool was_open = std::exchange(is_open_, is_unneeded);
  if (!is_unneeded) return;
  if (was_open && abs(due - spans_.back().to) < kLongestTick) {
    spans_.back().to = due;
    return;
  }
  spans_.push_back({due, due});
  if (spans_.size() > kMostSpans) spans_.pop_front();
}

void UnneededLog::excuse(std::vector<Entry>& entries) const {
  if (spans_.empty()) return;
  for (Entry& entry : std::exchange(entries, {})) {
    if (entry.output.empty() && entry.tells_of_play() && entry.kind != kPlayedEntry &&
        !is_pause_cause(entry.subject)) {
      for (const Span& span : entry.span() & Spans(std::vector(spans_.begin(), spans_.end()))) {
        entries.push_back({.kind = std::string(kind_),
                           .from = span.from,
                           .to = span.to,
                           .epoch = entry.epoch,
                           .dating = entry.dating});
      }
    }
    entries.push_back(std::move(entry));
  }
}

}  // namespace lockstep
