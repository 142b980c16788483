// An edge that is down records nothing, and so looks perfect. What shows it up is the leading
// source's account of when there was something to play.
#pragma once

#include "core/telemetry/viewpoint.h"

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
  /// One that has ended since the last call. CatchUp records what was decided for it.
  std::optional<Absence> take_absence() { return std::exchange(absence_, {}); }
  [[nodiscard]] const std::optional<Entry>& growing() const { return open_; }

 private:
  void note_lead(const NodeStatus& status);
  void note_absence(Absence::Kind kind, UtcTime from, const NodeStatus& status);
  void tell_unled(Span dates, const Dating& dating, std::string_view subject = {});
  void grow(UtcTime date, std::uint64_t frames, bool was_frozen, std::string_view silence);
  void begin_next(std::string_view kind, UtcTime from);
  void extend(std::string_view kind, UtcTime to);

  std::vector<Entry>& finished_;
  /// Its time, and the input's count of frames.
  std::optional<std::pair<LocalTime, std::uint64_t>> last_tick_;
  /// As this source last knew it before it came to lead.
  decltype(NodeStatus::led_until) led_until_;
  /// As it followed, it signed whatever the leader's stream lacked.
  bool was_hot_ = false;
  /// It leads, and has yet to tell that nobody has published since this date.
  std::optional<UtcTime> unled_since_;
  std::optional<Absence> absence_;
  bool has_led_ = false;
  /// The last entry that was finished lets the feed be owed after it.
  bool told_that_it_goes_on_ = false;
  /// The last tick that found new frames.
  UtcTime frames_at_{};
  /// How many it found.
  std::uint64_t newest_frames_ = 0;
  /// Since then, as of the last tick that brought none.
  Duration lull_{};
  UtcTime lull_ended_at_{};
  std::optional<Entry> open_;
};

}  // namespace lockstep
