#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <ctime>

namespace lockstep::lab {

/// Names the file that holds the SteadyClock of a test and of all that it starts.
inline constexpr const char* kSteadyClockVariable = "LOCKSTEP_STEADY_CLOCK";

/// A clock that keeps pace with the host's oscillator up to a horizon, and stands there until the
/// horizon is moved. It never goes back, and never catches up. It lives in a mapped file, and takes
/// no lock, since any thread that uses it may be on a processor that is away.
///
/// All times are in nanoseconds since it began. `host` gives the oscillator's.
class SteadyClock {
 public:
  /// What each of the kernel's clocks read when this one began.
  std::array<std::int64_t, CLOCK_TAI + 1> origins{};

  [[nodiscard]] std::int64_t now(const auto& host) const {
    // In this order, so that a reader who is held up in between stops at the horizon that it saw.
    const State state = state_;
    return reading_at(host(), state);
  }

  /// What it read at a time of the host's that has passed.
  [[nodiscard]] std::int64_t reading_at(std::int64_t host) const {
    return reading_at(host, state_);
  }

  /// Moves the horizon, unless it is further off already.
  void run_until(std::int64_t horizon, const auto& host) {
    State state = state_;
    State next{.horizon_us = static_cast<std::uint64_t>(horizon / kMicrosecond)};
    while (next.horizon_us > state.horizon_us) {
      next.last_stop = state.last_stop;
      const std::int64_t lost = host() - state.horizon();
      if (lost > stops_[state.last_stop].lost) {
        // Nobody reads the new entry until the state names it.
        next.last_stop = ++stops_made_ % kStops;
        stops_[next.last_stop] = {state.horizon(), lost, state.last_stop};
      }
      if (state_.compare_exchange_strong(state, next)) return;
    }
  }

 private:
  static constexpr std::int64_t kMicrosecond = 1000;
  /// Enough for the stamp on a packet that has waited through half a minute of stops.
  static constexpr std::uint64_t kStops = 1 << 15;

  struct State {
    std::uint64_t horizon_us : 48 = 0;
    std::uint64_t last_stop : 16 = 0;

    [[nodiscard]] std::int64_t horizon() const {
      return static_cast<std::int64_t>(horizon_us) * kMicrosecond;
    }
  };
  static_assert(std::atomic<State>::is_always_lock_free);

  struct Stop {
    std::int64_t reading = 0;
    /// How far the clock was behind the host's when it ran again.
    std::int64_t lost = 0;
    std::uint64_t previous = 0;
  };

  [[nodiscard]] std::int64_t reading_at(std::int64_t host, State state) const {
    std::int64_t ceiling = state.horizon();
    const Stop* stop = &stops_[state.last_stop];
    // An entry that is no older than the one after it has been reused.
    while (host - stop->lost < stop->reading && stops_[stop->previous].lost < stop->lost) {
      ceiling = stop->reading;
      stop = &stops_[stop->previous];
    }
    return std::min(host - stop->lost, ceiling);
  }

  alignas(sizeof(State)) std::atomic<State> state_{State{}};
  std::atomic<std::uint64_t> stops_made_;
  std::array<Stop, kStops> stops_;
};

}  // namespace lockstep::lab
