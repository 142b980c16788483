// One entry as a line of JSON. Version 1 had no feed, and its "site" was the node.
#pragma once

#include <deque>
#include <future>
#include <istream>
#include <optional>

#include "core/account/entry.h"

namespace lockstep {

/// Without a newline.
std::string as_run_line(const NodeEntry& named);
/// Reads every format. Nothing if the line is damaged.
std::optional<NodeEntry> parse_as_run_line(std::string_view text);

/// A file's lines, in order. A month has millions, so other threads parse those that lie ahead.
class AsRunLines {
 public:
  struct Line {
    std::string text;
    /// Nothing if the line is damaged, or is a stamp.
    std::optional<NodeEntry> entry;
  };

  explicit AsRunLines(std::istream& file) : file_(file) {}

  /// Null at the end. It is valid until the next call.
  Line* next();

 private:
  std::istream& file_;
  std::deque<std::future<std::vector<Line>>> ahead_;
  std::vector<Line> block_;
  size_t taken_ = 0;
};

}  // namespace lockstep
