// An edge that is down records nothing, and so looks perfect. What shows it up is the leading
// source's account of when there was something to play.
#pragma once

#include <optional>
#include <vector>

#include "core/account/entry.h"
#include "core/control/decisions.h"
#include "core/node/status.h"

namespace lockstep {

inline Dating dating_of(const NodeStatus& status) {
  return {static_cast<std::uint32_t>(status.timeline), status.date_offset};
}

/// Divides a source's time in the lead, from its first frame or break, into on air, no input and
/// off air.
class AirLog {
 public:
  /// The record goes by capture times, which lie this much before the input comes.
  void set_encoder_delay(Duration delay) { encoder_delay_ = delay; }
  void set_decisions(std::shared_ptr<const Decisions> decisions) {
    decisions_ = std::move(decisions);
  }
  void tick(LocalTime now, const NodeStatus& status, bool is_off_air, std::vector<Entry>& finished);
  void close(std::vector<Entry>& finished);
  /// When the feed last went off air or on, or `date` if the decisions do not say.
  [[nodiscard]] UtcTime last_turn(const std::string& feed, UtcTime date) const;
  [[nodiscard]] const std::optional<Entry>& growing() const { return open_; }

 private:
  /// What the decisions say of the time since `from`, and of a break up to `untold` before that.
  void tell_unled(UtcTime from, Duration untold, const NodeStatus& status, bool is_off_air,
                  std::vector<Entry>& finished) const;
  void note_rest(const NodeStatus& status, bool is_off_air, std::vector<Entry>& finished);
  void note_untold(bool is_off_air, std::vector<Entry>& finished);
  void note_apart(const NodeStatus& status, std::vector<Entry>& finished);
  void begin_next(std::vector<Entry>& finished);
  void skip_freeze(const NodeStatus& status, bool is_off_air, std::vector<Entry>& finished);
  void extend(std::string_view kind, UtcTime to, std::vector<Entry>& finished);

  struct Tick {
    LocalTime at;
    std::uint64_t frames = 0;
  };
  Duration encoder_delay_{};
  std::shared_ptr<const Decisions> decisions_;
  std::optional<Tick> last_tick_;
  /// As this source last knew it before it came to lead.
  decltype(NodeStatus::led_until) led_until_;
  bool has_led_ = false;
  /// Of the entries of time on air.
  bool may_be_apart_ = false;
  /// The last entry that was finished lets the feed be owed after it.
  bool told_that_it_goes_on_ = false;
  /// The last tick that found new frames.
  UtcTime frames_at_{};
  std::optional<Entry> open_;
};

}  // namespace lockstep
