#pragma once

#include <memory>
#include <optional>

#include "core/link/router.h"

namespace lockstep {

/// Names one run of feed time. It lasts through a source's restart or a takeover, and changes only
/// when a source starts with nobody to ask. Readings of different timelines never mix.
enum class TimelineId : std::uint64_t {};

struct ClockSettings {
  std::string region;
  /// The host's date comes from GNSS or PTP.
  bool trusted = false;
};

struct ClockStatus {
  bool locked = false;
  /// Running on its last solution, with no fresh one.
  bool holdover = false;
  /// Other edges cannot be reached, so only relays and sources are measured.
  bool servers_only = false;
  bool using_trusted_clock = false;
  std::uint16_t links = 0;
  /// Assumes that paths are uneven independently of each other.
  Duration estimated_error{};
  /// Holds however uneven the paths are.
  Duration guaranteed_error{};
  /// How fast the oscillator runs against feed time.
  float rate_ppm = 0;
  /// This node's own clock messages, sent and received, with their IP headers.
  std::uint64_t traffic_bytes = 0;

  static auto fields(auto& self) {
    return std::tie(self.locked, self.holdover, self.servers_only, self.using_trusted_clock,
                    self.links, self.estimated_error, self.guaranteed_error, self.rate_ppm,
                    self.traffic_bytes);
  }
};

/// One node's mapping from its oscillator to feed time, and the protocol that keeps it.
class FeedClock {
 public:
  FeedClock(ClockSettings settings, std::uint64_t seed, FeedLinks& links, Router& router,
            EventSink& events);
  ~FeedClock();
  FeedClock(const FeedClock&) = delete;
  FeedClock& operator=(const FeedClock&) = delete;

  /// Keeps to `timeline`, which a source's signed beacon named. A change forgets the mapping.
  void follow(LocalTime now, TimelineId timeline);
  /// A source starts a timeline on which `now` is `reading`. It is locked at once.
  void found(LocalTime now, TimelineId timeline, FeedTime reading);
  /// Whether this source leads the feed, and so solves the clocks of all nodes. Leading
  /// needs a mapping, which carries on without a step.
  void set_leading(LocalTime now, bool leading);

  /// Whether to_feed and to_local are roughly right: good for repair deadlines, not for playout.
  [[nodiscard]] bool has_mapping() const;
  /// Whether the skew promise holds.
  [[nodiscard]] bool locked(LocalTime now) const;
  // Cheap enough for every packet. They need a mapping.
  [[nodiscard]] FeedTime to_feed(LocalTime time) const;
  [[nodiscard]] LocalTime to_local(FeedTime time) const;
  /// Three standard deviations, as in ClockStatus; zero unless locked.
  [[nodiscard]] Duration estimated_error(LocalTime now) const;

  [[nodiscard]] ClockStatus status(LocalTime now) const;

  void peer_up(LocalTime now, const Peer& peer);
  // Messages of Channel::kClock, type byte included.
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                      ByteView message);
  void handle_from_node(LocalTime now, const Sender& sender, ByteView message);
  void handle_from_source(LocalTime now, ByteView message);
  /// The host's date at `now`; called a few times a second.
  void handle_date(LocalTime now, UtcTime date);

  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
