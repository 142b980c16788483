#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "core/base/time.h"

namespace lockstep {

/// The greatest or least value of the last one or two spans, in constant space.
template <class T, class Beats>
class RecentExtreme {
 public:
  explicit RecentExtreme(Duration span) : span_(span) {}

  void add(LocalTime now, T value) {
    if (now >= began_ + span_) {
      earlier_ = now < began_ + (2 * span_) ? latest_ : value;
      latest_ = value;
      began_ = now;
    }
    latest_ = std::min(latest_, value, Beats{});
  }

  [[nodiscard]] std::optional<T> get(LocalTime now) const {
    if (now >= began_ + (2 * span_)) return std::nullopt;
    return std::min(latest_, earlier_, Beats{});
  }

 private:
  Duration span_;
  LocalTime began_ = kLongAgo;
  T latest_{};
  T earlier_{};
};

template <class T>
using RecentMost = RecentExtreme<T, std::greater<>>;
template <class T>
using RecentLeast = RecentExtreme<T, std::less<>>;

}  // namespace lockstep
