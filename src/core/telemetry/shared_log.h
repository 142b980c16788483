// A source keeps the entries that it has learnt in numbered pages, and copies the pages of the
// others: the leader those of every source, and they the leader's. So every source comes to hold
// the whole record, however many there are, and whichever was down, cut off or leading.
//
// The one who copies asks for pages by number until it has them, so the other keeps no queue for
// it. Nobody is sent the pages that were copied from its own log.
#pragma once

#include <deque>
#include <map>

#include "core/telemetry/messages.h"

namespace lockstep {

/// Two hours of sixty sites. A source that was away for longer says what it lacks as unrecorded.
inline constexpr size_t kMaxLogBytes = size_t{16} << 20U;

class SharedLog {
 public:
  explicit SharedLog(LogId id, LogAge age = LogAge::kPresent) : id_(id), age_(age) {}

  [[nodiscard]] LogId id() const { return id_; }
  /// `origin` is the log that it was copied from, or this one.
  void append(const NodeEntry& named, LogId origin);

  /// Adds to `pages` the messages that `source` asks for.
  void take_state(LocalTime now, NodeId source, const LogState& state, std::vector<Bytes>& pages);
  /// Returns the entries of the other log that can now be had in order.
  std::vector<NodeEntry> take_page(NodeId source, LogPage page);
  /// What to tell `source` now, if anything. It asks for no more than `most_pages`.
  std::optional<LogState> state_for(LocalTime now, NodeId source, size_t most_pages);
  /// The sources that have told their state lately.
  [[nodiscard]] std::vector<NodeId> others(LocalTime now) const;

 private:
  struct Page {
    LogId origin = 0;
    /// Encoded, which takes a third of the room.
    Bytes bytes;
  };
  /// Of another source's log.
  struct Copy {
    LogId log = 0;
    std::uint64_t next = 0;
    std::uint64_t end = 0;
    /// By their first numbers: pages that have overtaken an earlier one.
    std::map<std::uint64_t, LogPage> early;
    std::map<std::uint64_t, LocalTime> asked_at;
    LocalTime heard_at = kLongAgo;
    LocalTime told_at = kLongAgo;
    std::uint64_t told_end = 0;
  };

  [[nodiscard]] std::uint64_t end() const { return begin_ + pages_.size(); }

  LogId id_;
  LogAge age_;
  std::deque<Page> pages_;
  std::uint64_t begin_ = 0;
  size_t bytes_ = 0;
  /// Nobody has been told of the last page, so it may still grow.
  bool is_last_open_ = false;
  std::map<NodeId, Copy> copies_;
};

}  // namespace lockstep
