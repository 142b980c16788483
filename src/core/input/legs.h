#pragma once

// A source's input from its legs to one stream: it merges them, and watches each by itself, since a
// merge that works hides the failure of a leg until the other fails too.
//
// A leg is alive only while pictures come. While one leg has them, another that brings only
// padding, sound or tables is kept from the merge, which then treats it like a silent one.

#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "core/base/event.h"
#include "core/input/leg_merge.h"
#include "core/input/stream_health.h"
#include "core/ts/input_sink.h"

namespace lockstep::io {

class Legs {
 public:
  /// One name for each leg, and LegMerge::kMostLegs at most.
  Legs(const std::vector<std::string>& names, EventSink& events);

  /// The leg is new beside those of `before`, which all stay. It lets them go on first, since only
  /// beside them can the merge see whether it leaps ahead in their stream.
  void note_added(size_t index, const Legs& before);
  /// An input is opened again with a buffer that is shorter by that much.
  void note_shorter_buffer(Duration by) { comes_sooner_ = std::max(comes_sooner_, by); }

  void add(LocalTime now, size_t index, Chunk chunk);
  /// Hands over what is ready. Call it after adding, and every 10 ms or so.
  void advance(LocalTime now, InputSink& sink);

 private:
  struct Leg {
    LegStatus status;
    StreamHealth health;
    LocalTime heard = kLongAgo;
    /// With no stop since.
    LocalTime heard_since = kLongAgo;
    LocalTime lost_at = kLongAgo;
    /// It is kept from the merge until then, or until another leg has gone on.
    LocalTime yields_until = kLongAgo;
    /// Its last chunk was kept from the merge.
    bool was_skipped = false;
    /// What the log last said of it.
    std::string_view reported_trouble;
    StreamErrors reported_errors{};
    LocalTime errors_reported_at = kLongAgo;
  };

  [[nodiscard]] bool is_outdone(LocalTime now, const Leg& leg) const;
  void hand_over(LocalTime now, const Chunk& chunk, InputSink& sink);
  void review(LocalTime now, size_t index);
  void report_errors(LocalTime now, Leg& leg);

  EventSink& events_;
  std::deque<Leg> legs_;
  LegMerge merge_;
  size_t largest_datagram_ = 0;
  LocalTime handed_over_at_ = kLongAgo;
  /// For the next new sender.
  Duration comes_sooner_{};
  LocalTime review_at_ = kLongAgo;
};

}  // namespace lockstep::io
