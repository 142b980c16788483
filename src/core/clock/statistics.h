#pragma once

#include <algorithm>
#include <vector>

namespace lockstep {

/// The upper one when there are two. `values` must not be empty.
template <class T>
T median_of(std::vector<T> values) {
  const auto middle = values.begin() + (std::ssize(values) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

constexpr double squared(double value) { return value * value; }

}  // namespace lockstep
