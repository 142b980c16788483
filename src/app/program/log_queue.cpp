#include "app/program/log_queue.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr Duration kSumEvery = 1s;
/// Past this many wordings of one warning in a second, further ones count as repeats.
constexpr size_t kMaxWordings = 8;

bool is_about_playout(const Event& event) {
  return event.name == "gap" || event.name == "stall" || event.name == "resume";
}

/// One feed's warnings must not hide another's.
bool is_alike(const Event& one, const Event& other) {
  const auto* feed = one.field<std::string>("feed");
  const auto* other_feed = other.field<std::string>("feed");
  return one.name == other.name &&
         (feed != nullptr && other_feed != nullptr ? *feed == *other_feed : feed == other_feed);
}

}  // namespace

bool LogQueue::push(LocalTime now, LogEntry entry) {
  if (is_about_playout(entry.event)) {
    append(std::move(entry), kMaxLinesWithPlayout);
    return true;
  }
  if (entry.event.severity != Severity::kInfo && absorb(now, entry)) return false;
  append(std::move(entry), kMaxLines);
  return true;
}

std::optional<LogEntry> LogQueue::pop(LocalTime now) {
  sum_up(now);
  if (!lines_.empty()) {
    LogEntry entry = std::move(lines_.front());
    lines_.pop_front();
    return entry;
  }
  if (lost_ == 0) return std::nullopt;
  return LogEntry{lost_date_,
                  {.severity = Severity::kWarning,
                   .name = "log_overflow",
                   .message = "lines were lost because the log was not being read",
                   .fields = {{"lines", std::exchange(lost_, 0)}}}};
}

LocalTime LogQueue::next_wake() const {
  return recent_.empty() ? kNever : std::ranges::min(recent_, {}, &Recent::until).until;
}

bool LogQueue::absorb(LocalTime now, LogEntry& entry) {
  size_t wordings = 0;
  for (Recent& recent : recent_) {
    if (!is_alike(recent.latest.event, entry.event)) continue;
    if (recent.latest.event.message == entry.event.message || ++wordings == kMaxWordings) {
      recent.latest = std::move(entry);
      ++recent.repeats;
      return true;
    }
  }
  recent_.push_back({.latest = entry, .until = now + kSumEvery});
  return false;
}

void LogQueue::sum_up(LocalTime now) {
  std::erase_if(recent_,
                [&](const Recent& recent) { return recent.until <= now && recent.repeats == 0; });
  for (Recent& recent : recent_) {
    if (recent.until > now) continue;
    LogEntry sum = recent.latest;
    sum.event.fields.emplace_back("repeats", std::exchange(recent.repeats, 0));
    append(std::move(sum), kMaxLines);
    recent.until = now + kSumEvery;
  }
}

void LogQueue::append(LogEntry entry, size_t limit) {
  if (lines_.size() < limit) {
    lines_.push_back(std::move(entry));
  } else {
    ++lost_;
    lost_date_ = entry.date;
  }
}

}  // namespace lockstep
