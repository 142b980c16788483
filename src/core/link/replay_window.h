#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace lockstep {

/// Admits each packet counter once.
class ReplayWindow {
 public:
  /// How far a packet may fall behind the newest: over 250 ms at 15,000 packets a second.
  static constexpr std::uint64_t kReach = 4096 - 64;

  [[nodiscard]] bool is_new(std::uint64_t counter) const {
    if (is_newest(counter)) return true;
    return next_ - counter <= kReach && (seen_[word_of(counter)] & bit_of(counter)) == 0;
  }
  [[nodiscard]] bool is_newest(std::uint64_t counter) const { return counter >= next_; }

  /// Only for a new counter whose packet proved authentic.
  void note_seen(std::uint64_t counter) {
    if (is_newest(counter)) {
      const std::uint64_t first_unused = (next_ + 63) / 64;
      const std::uint64_t end = std::min((counter / 64) + 1, first_unused + seen_.size());
      for (std::uint64_t word = first_unused; word < end; ++word) seen_[word % seen_.size()] = 0;
      next_ = counter + 1;
    }
    seen_[word_of(counter)] |= bit_of(counter);
  }

 private:
  static constexpr size_t kWords = 64;
  static size_t word_of(std::uint64_t counter) { return (counter / 64) % kWords; }
  static std::uint64_t bit_of(std::uint64_t counter) { return std::uint64_t{1} << (counter % 64); }

  std::uint64_t next_ = 0;
  std::array<std::uint64_t, kWords> seen_{};
};

}  // namespace lockstep
