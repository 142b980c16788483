#pragma once

#include <cstdint>
#include <memory>

namespace lockstep {

/// Counts those who hold a place, on any threads. A place may outlive the count.
class Headcount {
 public:
  using Place = std::shared_ptr<const void>;

  /// Each copy of it counts as one.
  [[nodiscard]] const Place& place() const { return place_; }
  [[nodiscard]] std::uint64_t get() const { return place_.use_count() - 1; }

 private:
  Place place_ = std::make_shared<char>();
};

}  // namespace lockstep
