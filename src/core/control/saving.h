#pragma once

#include <cstdint>
#include <utility>

namespace lockstep {

/// Follows the changes to something on their way to the disk.
class Saving {
 public:
  void note_change() { has_changed_ = true; }
  /// Whether there is a new content to write. Contents are numbered from 1.
  bool take() {
    taken_ += has_changed_ ? 1 : 0;
    return std::exchange(has_changed_, false);
  }
  void note_stored(std::uint64_t content) { stored_ = content; }
  [[nodiscard]] bool is_stored() const { return !has_changed_ && stored_ >= taken_; }

 private:
  bool has_changed_ = false;
  std::uint64_t taken_ = 0;
  std::uint64_t stored_ = 0;
};

}  // namespace lockstep
