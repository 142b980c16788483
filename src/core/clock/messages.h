#pragma once

// What the clocks of a feed say to each other. docs/protocol.md describes each message.

#include <optional>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "core/base/identity.h"
#include "core/clock/feed_clock.h"
#include "core/clock/line.h"

namespace lockstep {

enum class ClockMessage : std::uint8_t { kProbe = 0x30, kReport = 0x31, kSolution = 0x32 };

/// Names one unbroken run of a node's oscillator: it changes with a restart or a jump.
enum class Era : std::uint32_t {};

/// How good a node's mapping is.
enum class ClockStanding : std::uint8_t {
  kRough,
  kLocked,
  /// Locked, on a fresh solution.
  kSolved,
};

/// What has been learnt of a path rather than of a clock, so that it outlasts either end's restart.
struct PathMemory {
  /// The round trip when the path was first measured.
  Duration first_round_trip{};
  Duration round_trip{};
  /// Added to the measured offset, to cancel the route changes since then.
  Duration carry{};
  /// What this path still lacks to agree with the whole mesh: its unevenness.
  std::optional<Duration> bias;

  [[nodiscard]] PathMemory seen_from_peer() const {
    return {first_round_trip, round_trip, -carry, bias ? std::optional(-*bias) : std::nullopt};
  }
  [[nodiscard]] bool plausible() const;

  static auto fields(auto& self) {
    return std::tie(self.first_round_trip, self.round_trip, self.carry, self.bias);
  }
};

/// Both ends of a link send these. Each one answers the last from the other end.
struct ClockProbe {
  /// The sender chose this link, so the receiver should keep probing too.
  static constexpr std::uint8_t kChosen = 1;
  static constexpr std::uint8_t kAnswerAtOnce = 2;
  static constexpr std::uint8_t kAsksForMemory = 4;
  /// A queue on the sender's own link may have held up all exchanges so far.
  static constexpr std::uint8_t kMayBeQueued = 8;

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
    ClockStanding standing = ClockStanding::kRough;
    Duration offset{};
    float rate = 0;
    std::uint16_t guaranteed_error_ms = 0;

    static auto fields(auto& self) {
      return std::tie(self.timeline, self.standing, self.offset, self.rate,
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
  /// Of the peer's oscillator, carry included.
  Duration offset{};
  float rate = 0;
  /// Standard deviations from jitter and age alone.
  float offset_noise = 0;
  float rate_noise = 0;
  float first_round_trip = 0;
  /// The most by which `offset` can be wrong.
  float bound = 0;
  bool live = false;

  static auto fields(auto& self) {
    return std::tie(self.peer, self.peer_era, self.offset, self.rate, self.offset_noise,
                    self.rate_noise, self.first_round_trip, self.bound, self.live);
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
  static constexpr size_t kMostLinks = 22;

  TimelineId timeline{};
  Era era{};
  std::string region;
  /// Stated at the instant of the report.
  Line mapping;
  bool locked = false;
  /// From the last solution, so that a new leader can carry on from it.
  Duration region_correction{};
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

/// From the leading source to one node, after the source's signature on it.
struct Solution {
  static constexpr std::string_view kPurpose = "clock solution";

  struct Settled {
    Line mapping;
    Duration region_correction{};
    Duration estimated_error{};
    Duration guaranteed_error{};
    float rate_noise = 0;
    DateVerdict date = DateVerdict::kUnused;

    static auto fields(auto& self) {
      return std::tie(self.mapping, self.region_correction, self.estimated_error,
                      self.guaranteed_error, self.rate_noise, self.date);
    }
  };

  NodeId node{};
  /// The fingerprint of the report that this answers, so that neither can be replayed or altered.
  std::uint64_t report = 0;
  Duration report_every{};
  std::optional<Settled> settled;
  /// The edges to measure, if the node's list is out of date.
  std::optional<Roster> roster;

  [[nodiscard]] bool plausible() const;

  static auto fields(auto& self) {
    return std::tie(self.node, self.report, self.report_every, self.settled, self.roster);
  }
};

/// What a message costs on one hop.
inline size_t wire_bytes(ByteView message) { return message.size() + kSealBytes + kIpUdpBytes; }

std::uint64_t fingerprint_of(ByteView message);
std::uint32_t name_of(const Roster& roster);

}  // namespace lockstep
