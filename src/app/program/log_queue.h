#pragma once

// The log may be read slowly or not at all, and must still account for every frame. So a warning
// that repeats becomes one line a second with a count, while gaps, stalls and resumes are never
// merged, and other lines make way for them.

#include <deque>
#include <optional>
#include <vector>

#include "core/base/event.h"
#include "core/base/time.h"

namespace lockstep {

struct LogEntry {
  UtcTime date{};
  Event event;
};

class LogQueue {
 public:
  static constexpr size_t kMaxLines = 2048;
  /// Reached only if nothing has read the log through many thousands of separate gaps.
  static constexpr size_t kMaxLinesWithPlayout = 32'768;

  /// Returns whether pop() has something new.
  bool push(LocalTime now, LogEntry entry);
  std::optional<LogEntry> pop(LocalTime now);
  /// When a count of repeats is next due.
  [[nodiscard]] LocalTime next_wake() const;

 private:
  /// A warning that has been written within the last second.
  struct Recent {
    LogEntry latest;
    LocalTime until{};
    std::uint64_t repeats = 0;
  };

  /// Counts it instead, if it is a repeat.
  bool absorb(LocalTime now, LogEntry& entry);
  void sum_up(LocalTime now);
  void append(LogEntry entry, size_t limit);

  std::deque<LogEntry> lines_;
  std::vector<Recent> recent_;
  std::uint64_t lost_ = 0;
  UtcTime lost_date_{};
};

}  // namespace lockstep
