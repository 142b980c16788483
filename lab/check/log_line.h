#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/base/event.h"

namespace lockstep::lab {

/// What the checker reads of one line of a node's log. Keys that the line lacks are empty or 0.
struct LogLine {
  std::string event;
  bool warning = false;
  std::string message;
  std::uint64_t epoch = 0;
  /// "first", or "number".
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  std::string cause;
  /// "name": the new parent.
  std::string name;
  std::string feed;

  static LogLine from(const Event& event);
  /// Nothing unless `json` is an object with an "event".
  static std::optional<LogLine> parse(std::string_view json);
};

}  // namespace lockstep::lab
