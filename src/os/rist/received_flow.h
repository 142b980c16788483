#pragma once

// The receiving end of a flow. It holds each packet until its stamp plus the buffer, and meanwhile
// asks for what is missing before it.
//
// Stamps are tied to our clock by the quickest trip of the last few seconds, which takes out the
// path's jitter and follows the sender's drift. Whatever a stamp says, no packet is held for longer
// than the buffer. A repair that comes after its time stays lost, since its picture would play
// late. So does a stalled link's backlog, which shows by trips that shrink again. If they stay long
// for a whole buffer, the path has grown.
//
// A missing packet is first given time to come unasked. That time is learned from those that do, as
// they always will where a sender shares the feed between a quick path and a slow one.

#include <map>
#include <optional>

#include "core/input/chunk.h"
#include "core/input/recent_packets.h"
#include "os/rist/report.h"
#include "os/rist/tuning.h"

namespace lockstep::rist {

class ReceivedFlow {
 public:
  ReceivedFlow(Duration buffer, const Tuning& tuning, io::ChunkHandler deliver)
      : buffer_(buffer), tuning_(tuning), deliver_(std::move(deliver)) {}

  void add(LocalTime arrived, Duration doubt, const io::RtpPacket& packet);
  /// Delivers what is due.
  void advance(LocalTime now);
  /// What it is time to ask for, as much as fits one report.
  std::vector<Report::Run> take_requests(LocalTime now, std::optional<Duration> round_trip);
  /// For a receiver's report, without what only the link knows.
  Report::Reception take_reception();
  [[nodiscard]] LocalTime next_wake() const;
  [[nodiscard]] bool empty() const { return held_.empty(); }

 private:
  /// A sequence number that does not wrap.
  using Place = std::int64_t;

  [[nodiscard]] Ticks time_by_arrival(LocalTime arrived, std::uint16_t behind) const;
  /// The packet has come unasked, after later ones.
  void note_late(LocalTime now, Place place);
  [[nodiscard]] Duration reordering(LocalTime now) const;
  void fill(Place place, io::Chunk chunk, Ticks stamp);
  [[nodiscard]] bool is_old(LocalTime arrived, std::int16_t ahead, Ticks stamp) const;
  void add_newest(Place place, LocalTime arrived);
  /// Returns when the newest packet is due. `is_fresh`: its stamp owes nothing to earlier ones.
  LocalTime time_newest(LocalTime arrived, Ticks stamp, bool is_fresh);
  void hold(Place place, io::Chunk chunk, LocalTime due);
  void release_first();
  [[nodiscard]] LocalTime due_of(Ticks stamp) const;
  [[nodiscard]] Duration quickest_trip() const { return std::min(quickest_, quickest_before_); }

  Duration buffer_;
  Tuning tuning_;
  io::ChunkHandler deliver_;

  /// Each bears the time at which it is due.
  std::map<Place, io::Chunk> held_;
  size_t held_bytes_ = 0;
  struct Missing {
    LocalTime found{};
    LocalTime asked{};
    int requests = 0;
  };
  std::map<Place, Missing> missing_;
  /// With when each was found to be missing. On a short path a repair overtakes a slow original.
  std::map<Place, LocalTime> repaired_;
  LocalTime missing_paid_until_ = kLongAgo;
  LocalTime next_request_ = kNever;
  LocalTime requests_paid_until_ = kLongAgo;
  /// How long after it was missed a packet has lately come unasked.
  Duration reordered_by_{};
  LocalTime reordered_at_ = kLongAgo;
  /// Until a packet comes with an even SSRC, an odd one is the sender's own and marks no repair.
  bool marks_repairs_ = false;

  /// Packets that were due by their numbers, and those of them that came unasked.
  struct Counts {
    std::int64_t expected = 0;
    std::int64_t received = 0;
  };
  Counts counts_;
  Counts reported_;
  std::uint32_t highest_sequence_ = 0;
  std::optional<Duration> last_trip_;
  Duration jitter_{};

  Place newest_ = 0;
  std::optional<std::uint16_t> newest_sequence_;
  LocalTime newest_at_ = kLongAgo;
  io::RecentPackets recent_{1min};
  LocalTime copy_at_ = kLongAgo;
  Ticks latest_stamp_{};
  Place released_ = 0;
  LocalTime released_at_ = kLongAgo;

  /// Arrival less stamp, in this period and the one before.
  Duration quickest_ = kForever;
  Duration quickest_before_ = kForever;
  LocalTime period_ends_ = kLongAgo;
  /// The first of the newest packets, if those have all come after their time.
  struct Overdue {
    Place from = 0;
    Duration trip{};
  };
  std::optional<Overdue> overdue_;
};

}  // namespace lockstep::rist
