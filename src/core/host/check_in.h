#pragma once

// What each host says of itself whether or not it has a feed, and what a source has heard of that.

#include "core/control/rights.h"
#include "core/host/output_states.h"
#include "core/log/entry.h"

namespace lockstep {

/// How much of the log a host has: a Position without its hash, which would double a check-in.
struct LogProgress {
  std::uint32_t generation = 0;
  std::uint64_t edition = 0;
  std::uint64_t decisions = 0;

  auto operator<=>(const LogProgress&) const = default;
  static auto fields(auto& self) { return std::tie(self.generation, self.edition, self.decisions); }
};

inline LogProgress progress_of(const Position& position) {
  return {position.generation, position.edition, position.decisions};
}

/// Only the outputs of takers, and those that are closed, make it grow with the feeds.
struct CheckIn {
  NodeId host{};
  /// Rises with each check-in of a process.
  std::uint32_t number = 0;
  LogProgress progress;
  bool refuses_plan = false;
  bool needs_restart = false;
  /// How many servers answer it, and the nearest of them. Without one the next four are unknown.
  std::uint8_t servers = 0;
  NodeId nearest{};
  std::uint16_t round_trip_ms = 0;
  /// How far recent round trips have mostly been above their least.
  std::uint16_t jitter_ms = 0;
  /// There and back.
  std::uint8_t loss_percent = 0;
  /// Its oscillator is off by at least this much from that of each of its servers.
  std::uint16_t drift_ppm = 0;
  std::uint8_t dead_lines = 0;
  /// Zero unless the operator has stated it.
  std::uint32_t downlink_kbps = 0;
  OutputStates output_states;

  static auto fields(auto& self) {
    return std::tie(self.host, self.number, self.progress, self.refuses_plan, self.needs_restart,
                    self.servers, self.nearest, self.round_trip_ms, self.jitter_ms,
                    self.loss_percent, self.drift_ppm, self.dead_lines, self.downlink_kbps,
                    self.output_states);
  }
};

struct AttendanceSheet {
  /// Five check-ins have to be lost in a row for a running host to seem gone.
  static constexpr Duration kGoneAfter = 11s;
  /// For a change to reach a host and its word to come back, even if a check-in or two are lost.
  static constexpr Duration kSpreadsWithin = 5s;

  struct Row {
    CheckIn last;
    LocalTime heard_at = kLongAgo;
    /// When this source first knew that the plan has the host.
    LocalTime listed_at{};

    [[nodiscard]] bool is_present(LocalTime now) const { return now < heard_at + kGoneAfter; }
    /// Neither present nor gone: this source has not listened for long enough to tell.
    [[nodiscard]] bool is_awaited(LocalTime now) const {
      return heard_at == kLongAgo && now < listed_at + kGoneAfter;
    }
  };

  std::shared_ptr<const Rights> plan;
  /// One for each of the plan's hosts, in its order.
  std::vector<Row> rows;
  /// This source's own progress as of kSpreadsWithin ago, which every host should have told of.
  LogProgress due;
};

}  // namespace lockstep
