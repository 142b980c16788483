#pragma once

// Merges the legs that bring the same datagrams at nearly the same time, as SMPTE 2022-7 does.
//
// When a leg brings a landmark, which is a datagram that begins a picture, and another has brought
// it too, their counts are tied together, until they differ under one number. From then on each
// datagram has one number whichever leg brings it, and the first copy goes on at once. That covers
// RTP legs that number differently, SRT and RIST alike. A hole that one leg reports is held open
// for the others. Raw UDP reports none, so a leg whose stream shows a loss is untied, and the
// others go on. Its stream need not show one either, so its datagrams wait for a second copy from a
// leg that is near. If the two differ, the leg that has fewer datagrams up to the next picture has
// lost some, as has one whose stream goes on to show a loss.
//
// A leg that is not tied waits here. Whether it may take over is for LegSelector to say.

#include <deque>
#include <list>
#include <map>
#include <unordered_map>

#include "core/input/lane_time.h"
#include "core/input/leg_pictures.h"

namespace lockstep::io {

class LegMerge {
 public:
  static constexpr size_t kMostLegs = 4;
  /// Legs may be 150 ms apart. One that is further from the stream than this is not tied.
  static constexpr Duration kPatience = 170ms;
  /// A leg that has been silent for so long no longer works, unless its pictures are further apart.
  static constexpr Duration kSilence = 300ms;

  struct Lane {
    /// One of its datagrams, and the number that it has or claims.
    struct Claim {
      std::int64_t count = 0;
      std::int64_t number = 0;
    };

    LaneTime time;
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
    std::optional<Claim> dispute;
    /// Its last datagram that has gone on, or whose equal has, and the stream's time for that.
    std::optional<Claim> aired;
    LocalTime aired_at = kLongAgo;
    /// Of the last datagram that was given a number.
    LocalTime arrived = kLongAgo;
    /// It counts as working until then.
    LocalTime works_until = kLongAgo;
    /// As in its newest datagram.
    bool is_from_start = false;
    /// The hashes of its last landmarks' first packets, and of the datagrams that held them.
    std::deque<std::pair<size_t, size_t>> cuts;
    /// The lanes that have had such a packet in another datagram. It is not tied beside one until
    /// so many more have been alike.
    std::map<const Lane*, int> unlike;
  };

  /// A lane stays where it is until it is closed.
  Lane& open() { return lanes_.emplace_back(); }
  void close(const Lane& lane);
  /// What the latency leaves for waits on this side of the source.
  void set_slack(Duration slack) { slack_ = std::max(slack, kLevel); }

  /// Takes each leg's datagrams in that leg's order.
  void add(Lane& lane, Datagram datagram);
  /// The stream goes on with what waits in that lane, which follows what has gone on.
  void go_on_with(Lane& lane);
  /// From now on its arrivals plus `shift` are the stream's times.
  void begin_times(Lane& lane, Duration shift);
  /// The stream begins afresh with it.
  /// `may_lack_start`: another leg may have datagrams from just before.
  void start_with(Lane& lane, bool may_lack_start);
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
  /// Whether it has had what went on last, or is no further behind than a leg may be.
  [[nodiscard]] bool is_level(const Lane& lane) const;
  /// Whether its first waiting datagram is its next after the one that went on last.
  [[nodiscard]] bool waits_with_next(const Lane& lane) const;
  /// Whether the lane had a waiting datagram of the other's just before it.
  [[nodiscard]] static bool is_quicker_copy(const Lane& lane, const Lane& other);
  /// When no tied leg works: unties those that are not trusted, and ties any that can be.
  void regroup();
  /// How much later than the stream's times the slowest leg is that is tied and works.
  [[nodiscard]] Duration longest_lag(LocalTime now) const;

 private:
  /// Legs that are closer together than this are level.
  static constexpr Duration kLevel = 5ms;

  struct Known {
    size_t hash = 0;
    /// The stream's time for it.
    LocalTime time{};
    bool is_landmark = false;
    /// The lane that had it first, unless that has been closed, and when.
    Lane* first = nullptr;
    LocalTime arrived{};
  };

  /// Whether it has had enough datagrams in common with the stream to supply some.
  [[nodiscard]] static bool is_trusted(const Lane& lane);
  [[nodiscard]] static bool works(LocalTime now, const Lane& lane);
  [[nodiscard]] bool has_other_number(const Lane& lane, const Datagram& datagram,
                                      std::int64_t number) const;
  void compare_cuts(Lane& lane, const Datagram& datagram);
  /// The two cut one stream into other datagrams.
  void part(Lane& one, Lane& other);
  /// Gives the datagram its number. Returns false if that belongs to something else.
  bool place(Lane& lane, Datagram& datagram);
  void remember(Lane& lane, std::int64_t number, const Datagram& datagram);
  /// The lane has brought that datagram too.
  void note_match(Lane& lane, std::int64_t number, const Datagram& datagram);
  /// The number of a datagram that begins a picture, if the stream has had it at about that time.
  [[nodiscard]] std::optional<std::int64_t> number_of(const Datagram& datagram) const;
  void lead_with(Lane& lane, bool may_lack_start);
  void tie(Lane& lane, std::int64_t count, std::int64_t number);
  void number_from(Lane& lane, std::int64_t count, std::int64_t number);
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
  /// The stream's time for the lane's first ready datagram.
  [[nodiscard]] LocalTime time_of(const Lane& lane) const;
  /// The lane with the first datagram beyond a hole, or null.
  [[nodiscard]] Lane* beyond_hole();
  [[nodiscard]] Duration patience(const Lane& beyond) const;
  /// The lane has its own copy of the datagram that has just gone on.
  void compare(Lane& lane, const Datagram& taken);
  void forget();

  Duration slack_ = kLevel;
  std::list<Lane> lanes_;
  /// The number that goes on next, and the lane that last set the stream's time.
  std::int64_t next_ = 0;
  const Lane* pace_ = nullptr;
  bool is_at_start_ = true;
  /// Of the first datagram that the last lane to begin the stream had.
  std::int64_t first_number_ = 0;
  /// The last number that a raw leg has supplied. The common count may have slipped up to there.
  std::int64_t last_raw_ = -1;
  /// What the recent and coming numbers stand for, and the numbers of those that begin pictures.
  std::map<std::int64_t, Known> known_;
  std::unordered_map<size_t, std::int64_t> numbers_;
  /// The hashes of the pictures' starts that are new to the other lanes.
  std::vector<size_t> new_starts_;
  LocalTime last_time_ = kLongAgo;
  LocalTime wake_ = kNever;
};

}  // namespace lockstep::io
