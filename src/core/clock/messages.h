#pragma once

// What the clocks of a feed say to each other. docs/protocol.md describes each message. The
// Router proves who sent a report or a solution; whether it is true is another matter.

#include <optional>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "core/base/codec.h"
#include "core/base/identity.h"
#include "core/clock/clock_status.h"
#include "core/clock/estimate.h"
#include "core/link/router.h"

namespace lockstep {

enum class ClockMessage : std::uint8_t {
  kProbe = 0x30,
  kReport = 0x31,
  kSolution = 0x32,
  /// Of no one feed: the TimelineId of a lent clock, and then a whole kProbe.
  kLentProbe = 0x33,
  /// To the leading source, with no body (old_nodes.h).
  kOldNode = 0x34,
};

/// In a beacon: the feed goes by a clock that the signing source lends to several feeds.
struct ClockLoan {
  /// With that source's name, it names the clock. It is 0 while a new leader has yet to choose.
  std::uint32_t serial = 0;
  /// Feed time less that clock's.
  Duration offset{};

  [[nodiscard]] bool names_clock() const;
  bool operator==(const ClockLoan&) const = default;

  static auto fields(auto& self) { return std::tie(self.serial, self.offset); }
};

constexpr std::uint32_t short_name(TimelineId timeline) {
  return static_cast<std::uint32_t>(timeline);
}

/// Names one unbroken run of a node's oscillator: it changes with a restart or a jump.
enum class Era : std::uint32_t {};

/// The standard deviation that unevenness gives to an offset, as a share of the round trip.
inline constexpr double kUnevenness = 0.03;
/// A silent node or link stays in the mesh this long, with fading weight, so that nobody else
/// moves.
inline constexpr Duration kFadeFor = 120s;
/// What is known of its paths and its peers is kept this long, for its return.
inline constexpr Duration kRememberFor = 1h;

/// A peer that has not been heard for this long is not there.
inline constexpr Duration kUnheardAfter = 4s;

/// What a node's mapping rests on.
enum class ClockStanding : std::uint8_t {
  /// The whole set may be starting, and then the next solutions can move every node.
  kStarting,
  /// The time of a set that has been running.
  kRunning,
  /// That, by a fresh solution.
  kSolved,
};

/// A delay in each direction of a path, in seconds.
struct Delays {
  double outward = 0;
  double back = 0;

  static Delays even(double round_trip) { return {round_trip / 2, round_trip / 2}; }
  [[nodiscard]] double sum() const { return outward + back; }
  Delays operator-(const Delays& other) const {
    return {outward - other.outward, back - other.back};
  }

  static auto fields(auto& self) { return std::tie(self.outward, self.back); }
};

/// What a path's packets met above its floors when it was last measured, in seconds. A route that
/// has only just grown looks the same.
struct Queues {
  /// Several packets in a row have waited in this direction.
  bool outward = false;
  bool back = false;
  /// The most that they had added to a round trip.
  double longest = 0;
  Delays last;
  /// One direction's has lately fallen and climbed again, as a route does not.
  bool has_swung = false;

  static auto fields(auto& self) {
    return std::tie(self.outward, self.back, self.longest, self.last, self.has_swung);
  }
};

/// What has been learnt of a path rather than of a clock, so that it outlasts either end's restart.
struct PathMemory {
  /// The least delays ever seen. Only their sum can be measured, so they start out equal.
  Delays floors;
  /// The floors of a longer route, while packets take one.
  std::optional<Delays> detour;
  /// A packet's mean wait when there is no queue, in seconds.
  double jitter = 0;
  /// The floors were measured while the path carried the feed.
  bool was_busy = false;
  /// How its route has changed of late, as a satellite line's does every few seconds.
  enum class Steps : std::uint8_t { kNone, kEvenly, kUnevenly };
  Steps steps = Steps::kNone;
  Queues queues;
  /// What this path still lacks to agree with the whole mesh: its unevenness.
  std::optional<Duration> bias;

  void lower_to(double round_trip) {
    floors = floors - Delays::even(std::max(0.0, floors.sum() - round_trip));
  }
  [[nodiscard]] PathMemory seen_from_peer() const;
  [[nodiscard]] bool plausible() const;

  static auto fields(auto& self) {
    return std::tie(self.floors, self.detour, self.jitter, self.was_busy, self.steps, self.queues,
                    self.bias);
  }
};

/// Both ends of a link send these. Each one answers the last from the other end.
struct ClockProbe {
  /// The sender chose this link, so the receiver should keep probing too.
  static constexpr std::uint8_t kChosen = 1;
  static constexpr std::uint8_t kAnswerAtOnce = 2;
  static constexpr std::uint8_t kAsksForMemory = 4;
  /// A queue on the sender's own line may have held up all exchanges so far.
  static constexpr std::uint8_t kMayBeQueued = 8;
  /// The sender takes the feed from the receiver.
  static constexpr std::uint8_t kTakesFeed = 16;
  /// All but 0.4.0 set it.
  static constexpr std::uint8_t kCanBorrow = 32;

  struct Echo {
    LocalTime sent{};
    /// From that probe's arrival to this one's sending.
    std::uint32_t held_ns = 0;

    static auto fields(auto& self) { return std::tie(self.sent, self.held_ns); }
  };
  /// The sender's mapping at `sent`.
  struct Reading {
    /// The low half of the TimelineId.
    std::uint32_t timeline = 0;
    ClockStanding standing = ClockStanding::kStarting;
    Duration offset{};
    float rate = 0;
    /// As in Measurement, in seconds.
    float error = 0;
    std::uint16_t guaranteed_error_ms = 0;

    static auto fields(auto& self) {
      return std::tie(self.timeline, self.standing, self.offset, self.rate, self.error,
                      self.guaranteed_error_ms);
    }
  };

  Era era{};
  LocalTime sent{};
  std::uint8_t flags = 0;
  std::optional<Echo> echo;
  std::optional<Reading> reading;
  std::optional<PathMemory> memory;

  [[nodiscard]] bool plausible() const;

  static auto fields(auto& self) {
    return std::tie(self.era, self.sent, self.flags, self.echo, self.reading, self.memory);
  }
};

/// One link, at the instant of its report. The floats are in seconds, or seconds a second.
struct LinkReport {
  NodeId peer{};
  Era peer_era{};
  /// Of the peer's oscillator.
  Duration offset{};
  float rate = 0;
  /// Standard deviations from jitter and age alone.
  float offset_noise = 0;
  float rate_noise = 0;
  float round_trip = 0;
  /// A standard deviation for floors that jitter has kept hidden, which counts as unevenness.
  std::uint8_t hidden_ms = 0;
  /// The most by which `offset` can be wrong.
  float bound = 0;
  /// A direction has been clear of late, so this is a measurement and not a prediction.
  bool fresh = false;

  /// What may differ between the two ends' measurements of one path.
  [[nodiscard]] double doubt() const { return offset_noise + (hidden_ms / 1e3); }
  [[nodiscard]] double unevenness() const { return (hidden_ms / 1e3) + (kUnevenness * round_trip); }
  [[nodiscard]] double deviation() const { return offset_noise + unevenness(); }

  static auto fields(auto& self) {
    return std::tie(self.peer, self.peer_era, self.offset, self.rate, self.offset_noise,
                    self.rate_noise, self.round_trip, self.hidden_ms, self.bound, self.fresh);
  }
};

/// The date of a host that is told to trust it.
struct DateReport {
  Line date;
  bool rate_is_known = false;
  /// It has been found wrong, or has jumped by other than a leap second.
  bool suspect = false;

  static auto fields(auto& self) { return std::tie(self.date, self.rate_is_known, self.suspect); }
};

/// From every node to the leading source.
struct ClockReport {
  static constexpr size_t kMostLinks = 16;

  TimelineId timeline{};
  Era era{};
  std::string region;
  /// Stated at the instant of the report.
  Line mapping;
  bool locked = false;
  /// From the last solution, if there was one, so that a new leader can carry on from it.
  std::optional<Duration> region_correction;
  /// Names the list of peers that the node has.
  std::uint32_t roster = 0;
  std::optional<DateReport> date;
  std::vector<LinkReport> links;

  [[nodiscard]] bool plausible() const;

  static auto fields(auto& self) {
    return std::tie(self.timeline, self.era, self.region, self.mapping, self.locked,
                    self.region_correction, self.roster, self.date, self.links);
  }
};

struct Contact {
  NodeId id{};
  Address address;

  static auto fields(auto& self) { return std::tie(self.id, self.address); }
};
using Roster = std::vector<Contact>;

enum class DateVerdict : std::uint8_t { kUnused, kUsed, kWrong };

/// From the leading source to one node.
struct Solution {
  struct Settled {
    Measurement measured;
    Duration region_correction{};
    bool paths_disagree = false;
    DateVerdict date = DateVerdict::kUnused;
    /// The part of its unevenness that every edge has alike, and that is therefore no skew.
    Duration shared_error{};

    static auto fields(auto& self) {
      return std::tie(self.measured, self.region_correction, self.paths_disagree, self.date,
                      self.shared_error);
    }
  };

  // Of the report that this answers.
  TimelineId timeline{};
  Era era{};
  Duration report_every{};
  std::optional<Settled> settled;
  /// The edges to measure, if the node's list is out of date.
  std::optional<Roster> roster;

  [[nodiscard]] bool plausible() const;

  static auto fields(auto& self) {
    return std::tie(self.timeline, self.era, self.report_every, self.settled, self.roster);
  }
};

/// Nothing unless `bytes` are a plausible message of that type.
template <class Message>
std::optional<Message> parse(ClockMessage type, ByteView bytes) {
  Reader reader(bytes);
  if (reader.take<ClockMessage>() != type) return std::nullopt;
  auto message = decode_body<Message>(reader.rest());
  return message && message->plausible() ? message : std::nullopt;
}

/// What a message costs on one hop.
inline size_t wire_bytes(ByteView message) { return message.size() + kSealBytes + kIpUdpBytes; }

/// If the report is too long to be routed, its last links are left out, since they matter least.
Bytes routed_message_of(ClockReport report);

bool is_plausible(const Measurement& measured);
std::uint32_t name_of(const Roster& roster);

}  // namespace lockstep
