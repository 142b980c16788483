#pragma once

// Merges the legs that bring the same datagrams, as SMPTE 2022-7 does.
//
// When a leg brings a datagram that begins a picture and that another has brought, their counts are
// tied together, until they differ under one number. From then on each datagram has one number
// whichever leg brings it, and the first copy goes on at once. That covers RTP legs that number
// differently, SRT and RIST alike. A hole that one leg reports is held open for the others. Raw UDP
// reports none, so a leg whose stream shows a loss is untied, and the others go on. Its stream
// need not show one either, so its datagrams wait for a second copy from a leg that is near. If the
// two differ, the leg that has fewer datagrams up to the next picture has lost some, as has one
// whose stream goes on to show a loss.
//
// A leg that is not tied waits here. Whether it may take over is for LegChooser to say.

#include <deque>
#include <list>
#include <map>
#include <unordered_map>

#include "core/input/leg_pictures.h"
#include "core/input/leg_times.h"

namespace lockstep::io {

class LegMerge {
 public:
  static constexpr size_t kMostLegs = 4;
  /// Legs may be 150 ms apart. Each has waited for its own reordered packets before this.
  static constexpr Duration kPatience = 170ms;
  /// A leg that has been silent for so long no longer works, unless its pictures are further apart.
  static constexpr Duration kSilence = 300ms;

  struct Lane {
    struct Dispute {
      std::int64_t count = 0;
      std::int64_t number = 0;
    };

    LegTimes::Leg* time = nullptr;
    /// What it has brought while it was not tied, and the counts of those that begin a picture.
    std::deque<Datagram> waiting;
    std::unordered_map<size_t, std::int64_t> starts;
    size_t waiting_bytes = 0;
    /// What has its number and has yet to go on.
    std::deque<std::pair<std::int64_t, Datagram>> ready;
    /// What turns its count into the common number, while it is tied.
    std::optional<std::int64_t> offset;
    /// How many of its datagrams have been equal to another leg's since then, and the last of them.
    int matches = 0;
    std::int64_t matched_at = 0;
    /// The datagram at which it was untied for differing, with the number that it claimed.
    std::optional<Dispute> dispute;
    /// Of the last datagram that was given a number.
    LocalTime arrived = kLongAgo;
    /// It counts as working until then.
    LocalTime works_until = kLongAgo;
    /// When its stream last showed a loss that its transport had not counted.
    LocalTime slipped_at = kLongAgo;
  };

  /// A lane stays where it is until it is closed.
  Lane& open() { return lanes_.emplace_back(Lane{.time = &times_.open()}); }
  void close(const Lane& lane);
  LegTimes& times() { return times_; }
  [[nodiscard]] const LegTimes& times() const { return times_; }

  /// Takes each leg's datagrams in that leg's order.
  void add(Lane& lane, Datagram datagram);
  /// Whether the last datagram that waits begins a picture, and is one that the stream has had.
  [[nodiscard]] bool can_tie(const Lane& lane) const;
  void tie(Lane& lane);
  /// The stream goes on with what waits in that lane. `may_lack_start`: another leg may have
  /// datagrams from just before.
  void lead_with(Lane& lane, bool may_lack_start);
  /// Every lane waits again, with all that has not gone on.
  void untie_all();
  /// The same, and the rest of the datagram that was last taken from that lane waits too.
  void put_back(Lane& lane, Datagram rest);
  static void drop_first_waiting(Lane& lane);

  /// The lane whose first ready datagram is to go on now, or null.
  [[nodiscard]] Lane* next(LocalTime now);
  /// That datagram, with the stream's time and the count of those that are lost before it.
  Datagram take(Lane& lane);
  [[nodiscard]] LocalTime next_wake() const { return wake_; }

  /// Whether a leg that is tied has more to give, or may have soon.
  [[nodiscard]] bool works(LocalTime now) const;
  /// Whether it has had enough datagrams in common with the stream to supply some.
  [[nodiscard]] static bool is_trusted(const Lane& lane);
  void untie_untrusted();
  /// How much later than the stream's times the slowest leg is that works and would keep them.
  [[nodiscard]] Duration longest_kept_lag(LocalTime now) const;

 private:
  struct Known {
    size_t hash = 0;
    /// When it went on.
    LocalTime time{};
    bool begins_picture = false;
  };

  [[nodiscard]] static bool works(LocalTime now, const Lane& lane);
  [[nodiscard]] bool has_other_number(const Lane& lane, const Datagram& datagram,
                                      std::int64_t number) const;
  /// Gives the datagram its number. Returns false if that belongs to something else.
  bool place(Lane& lane, Datagram& datagram);
  void remember(std::int64_t number, const Datagram& datagram);
  void tie(Lane& lane, std::int64_t count, std::int64_t number);
  void tie_waiting_lanes();
  /// The first number on which the lane and the stream differ, while its own version still waits.
  [[nodiscard]] static std::optional<std::int64_t> disputed_number(const Lane& lane);
  /// Whether each leg that it differs from has shown a loss since, and it has shown none.
  [[nodiscard]] bool is_only_whole_one(const Lane& lane) const;
  /// Whether it has more than the raw legs before the datagram that it has in common with them.
  [[nodiscard]] bool wins_dispute(const Lane& lane, std::int64_t count, std::int64_t number) const;
  void find_disputes();
  void settle_disputes();
  /// Until when the lane's first ready datagram waits for another leg's copy.
  [[nodiscard]] LocalTime confirmed_by(LocalTime now, const Lane& lane) const;
  /// Takes back the numbers of the lane's datagrams after that one.
  void untie(Lane& lane, std::int64_t after);
  /// Takes back those after its last picture's start that no other leg has confirmed.
  void untie_unproven(Lane& lane);
  [[nodiscard]] LocalTime time_of(const Lane& lane) const;
  void settle_shifts(LocalTime now);
  /// The lane with the first datagram beyond a hole, or null.
  [[nodiscard]] Lane* beyond_hole();
  [[nodiscard]] Duration patience(const Lane& beyond) const;
  /// The lane has its own copy of the datagram that has just gone on.
  void compare(Lane& lane, const Datagram& taken);
  void keep_time(Lane& lane, LocalTime now);
  void forget();

  LegTimes times_;
  std::list<Lane> lanes_;
  /// The number that goes on next, and the lane that last set the stream's time.
  std::int64_t next_ = 0;
  const Lane* pace_ = nullptr;
  bool is_at_start_ = true;
  /// What the recent and coming numbers stand for, and the numbers of those that begin pictures.
  std::map<std::int64_t, Known> known_;
  std::unordered_map<size_t, std::int64_t> numbers_;
  /// The hashes of the pictures' starts that are new to the other lanes.
  std::vector<size_t> new_starts_;
  LocalTime last_time_ = kLongAgo;
  LocalTime wake_ = kNever;
};

}  // namespace lockstep::io
