#pragma once

// A source's input from its legs to one stream: it merges them or selects one, and watches each by
// itself, since a merge that works hides the failure of a leg until the other fails too.
//
// A leg is alive only while pictures come. While one leg has them, another that brings only
// padding, sound or tables is kept from the merge, which then treats it like a silent one.

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "core/base/event.h"
#include "core/input/input_handover.h"
#include "core/input/leg_selector.h"
#include "core/input/stream_health.h"
#include "core/ts/input_sink.h"

namespace lockstep::io {

class Legs {
 public:
  /// Legs are counted from 0 as they are opened.
  using Id = size_t;

  struct Kind {
    /// It plays a file in a loop.
    bool is_slate = false;
    /// It is a pipe or a file.
    bool has_one_writer = false;
    /// It reads the same port as a leg that has just been closed.
    bool replaces_closed = false;
    /// In an upgrade the next program gets its socket, and the last of what came by it.
    bool has_history = false;
  };

  /// Opens and lists a leg for each name.
  Legs(const std::vector<std::string>& names, EventSink& events);

  Id open(std::string name, Kind kind);
  /// Gives the legs their order, LegMerge::kMostLegs at most. One that is left out goes on until
  /// it is closed, but gives way to any other.
  void list(LocalTime now, const std::vector<Id>& ids);
  /// Whether a leg that has been left out should be read on. Only beside it can a new leg be
  /// merged, and so take over with no picture lost.
  [[nodiscard]] bool is_needed(LocalTime now, Id id) const;
  void close(Id id);
  /// What the latency leaves for waits on this side of the source. Until then no leg keeps
  /// a quicker one's times.
  void set_slack(Duration slack) { selector_.set_slack(slack); }
  /// While the host has no time for the feed, all that is added is lost.
  void set_shed(bool is_shed) { is_shed_ = is_shed; }
  [[nodiscard]] LocalTime added_at() const { return added_at_; }

  void add(LocalTime now, Id id, Chunk chunk);
  /// Hands over what is ready. Call it after adding, at next_wake(), and every 10 ms or so.
  void advance(LocalTime now, InputSink& sink);
  [[nodiscard]] LocalTime next_wake() const { return selector_.next_wake(); }

  [[nodiscard]] InputHandover hand_over(LocalTime now) const;
  /// Before anything is added: goes on from the last program, by all that its legs have brought.
  void take_over(LocalTime now, const InputHandover& handed,
                 std::vector<std::pair<Id, Chunk>> history, InputSink& sink);

 private:
  static constexpr Duration kStoppedAfter = 1s;

  struct Leg {
    LegSelector::Leg* copy = nullptr;
    bool has_history = false;
    LegStatus status;
    StreamHealth health;
    LocalTime heard = kLongAgo;
    /// With no stop since.
    LocalTime heard_since = kLongAgo;
    LocalTime lost_at = kLongAgo;
    LocalTime dropped_at = kNever;
    /// Its last chunk was kept from the merge.
    bool was_skipped = false;
    /// How its next chunk joins the last one before the feed was shed.
    Join after_shedding = Join::kFollows;
    /// What the log last said of it.
    std::string_view reported_trouble;
    StreamErrors reported_errors{};
    LocalTime errors_reported_at = kLongAgo;
  };

  void note_awake(LocalTime now);
  [[nodiscard]] bool is_outdone(LocalTime now, const Leg& leg) const;
  void report_cut();
  void review(LocalTime now, Leg& leg);
  void report_errors(LocalTime now, Leg& leg);

  EventSink& events_;
  std::map<Id, Leg> legs_;
  std::vector<Id> listed_;
  Id next_id_ = 0;
  LegSelector selector_;
  LocalTime review_at_ = kLongAgo;
  LocalTime awake_at_ = kNever;
  LocalTime added_at_ = kLongAgo;
  bool is_shed_ = false;
};

}  // namespace lockstep::io
