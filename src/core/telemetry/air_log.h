// An edge that is down records nothing, and so looks perfect. What shows it up is the leading
// source's account of when there was something to play.
#pragma once

#include <map>

#include "core/account/entry.h"
#include "core/account/spans.h"
#include "core/telemetry/roll.h"

namespace lockstep {

inline Dating dating_of(const NodeStatus& status) {
  return {static_cast<std::uint32_t>(status.timeline), status.date_offset};
}

/// Divides a source's time in the lead, from its first frame or break, into on air, no input and
/// off air.
class AirLog {
 public:
  explicit AirLog(std::vector<Entry>& finished) : finished_(finished) {}

  void tick(LocalTime now, const NodeStatus& status, const Roll& roll);
  void close();
  [[nodiscard]] const std::optional<Entry>& growing() const { return open_; }

 private:
  /// What the decisions say of the time since `from`, and of a break up to `untold` before that.
  void tell_unled(UtcTime from, Duration untold, const NodeStatus& status, const Roll& roll);
  void note_table(const NodeStatus& status, const Roll& roll);
  /// Up to when a leader is known to have watched the feed.
  [[nodiscard]] UtcTime last_word(const NodeStatus& status) const;
  /// By the table that was then in force.
  [[nodiscard]] std::vector<Rights::Match> under_way_at(UtcTime date) const;
  /// Ends a match that was under way at `from`, if a plan has since had it begin afresh.
  void tell_restarted(UtcTime from, const NodeStatus& status, const Decisions& decisions);
  /// From `from`, the rest of a match that was then under way, up to the plan that took it away.
  [[nodiscard]] Spans abandoned_since(UtcTime from, const Decisions& decisions,
                                      const std::string& feed) const;
  void note_rest(const NodeStatus& status, const Roll& roll);
  void grow(UtcTime date, std::uint64_t frames, bool was_frozen, std::string_view silence);
  void begin_next(std::string_view kind, UtcTime from);
  void extend(std::string_view kind, UtcTime to);

  std::vector<Entry>& finished_;
  /// Its time, and the input's count of frames.
  std::optional<std::pair<LocalTime, std::uint64_t>> last_tick_;
  /// As this source last knew it before it came to lead.
  decltype(NodeStatus::led_until) led_until_;
  /// The feed's matches by the date of each table of rights, since the last that a leader had.
  std::map<UtcTime, std::vector<Rights::Match>> tables_;
  bool has_led_ = false;
  /// The last entry that was finished lets the feed be owed after it.
  bool told_that_it_goes_on_ = false;
  /// The last tick that found new frames.
  UtcTime frames_at_{};
  std::optional<Entry> open_;
};

}  // namespace lockstep
