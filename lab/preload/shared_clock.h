#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <ctime>

namespace lockstep::lab {

/// Names the file that holds a process's SharedClock.
inline constexpr const char* kClockFileVariable = "LOCKSTEP_LAB_CLOCK";

/// The ASAN_OPTIONS of a program with a preloaded clock. It otherwise refuses a library ahead of
/// the sanitizer's, and its allocator reads the time, while the library's first reading allocates.
inline constexpr const char* kPreloadAsanOptions =
    "verify_asan_link_order=0:allocator_release_to_os_interval_ms=-1";

/// What a kernel's stamp must lose to be on the oscillator. `read` gives a clock's nanoseconds.
/// A reading that was interrupted is made again.
std::int64_t date_over_oscillator(const auto& read) {
  constexpr std::int64_t kLongestReading = 20'000;
  while (true) {
    const std::int64_t before = read(CLOCK_MONOTONIC_RAW);
    const std::int64_t date = read(CLOCK_REALTIME);
    const std::int64_t after = read(CLOCK_MONOTONIC_RAW);
    if (after - before < kLongestReading) return date - after;
  }
}

/// A clock that runs at a steady rate against the host's oscillator. Times are in nanoseconds.
struct ClockLine {
  std::int64_t host_anchor = 0;
  std::int64_t reading_at_anchor = 0;
  /// 50e-6 runs 50 ppm fast.
  double drift = 0;

  [[nodiscard]] std::int64_t reading_at(std::int64_t host) const {
    const std::int64_t elapsed = host - host_anchor;
    return reading_at_anchor + elapsed +
           static_cast<std::int64_t>(static_cast<double>(elapsed) * drift);
  }
  [[nodiscard]] std::int64_t host_at(std::int64_t reading) const {
    const std::int64_t elapsed = reading - reading_at_anchor;
    return host_anchor + elapsed -
           static_cast<std::int64_t>(static_cast<double>(elapsed) * drift / (1 + drift));
  }
};

struct ClockLines {
  ClockLine oscillator;
  ClockLine date;
};

/// Lives in a mapped file, where the lab changes it under a running process. A sequence lock keeps
/// the reader from seeing half a change.
class SharedClock {
 public:
  void store(const ClockLines& lines) {
    const auto words = std::bit_cast<Words>(lines);
    ++sequence_;
    for (size_t i = 0; i < words.size(); ++i) words_[i] = words[i];
    ++sequence_;
  }

  [[nodiscard]] ClockLines load() const {
    Words words{};
    std::uint64_t before = 0;
    do {
      before = sequence_;
      for (size_t i = 0; i < words.size(); ++i) words[i] = words_[i];
    } while (before % 2 != 0 || before != sequence_);
    return std::bit_cast<ClockLines>(words);
  }

 private:
  static constexpr size_t kWords = sizeof(ClockLines) / sizeof(std::uint64_t);
  using Words = std::array<std::uint64_t, kWords>;

  std::atomic<std::uint64_t> sequence_;
  std::array<std::atomic<std::uint64_t>, kWords> words_;
};

}  // namespace lockstep::lab
