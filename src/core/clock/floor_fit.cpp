#include "core/clock/floor_fit.h"

#include <algorithm>
#include <vector>

#include "core/clock/statistics.h"

namespace lockstep {
namespace {

/// More comes only of false time stamps, and could overflow what is calculated from it.
constexpr Duration kMostJitter = 1h;

using Direction = Duration Exchange::*;

struct Point {
  double time;
  double delay;
};

double slope(const Point& from, const Point& to) {
  return (to.delay - from.delay) / (to.time - from.time);
}

/// The slope of the line that lies under all delays and is closest to them on average: the edge of
/// their lower convex hull above the mean time.
double floor_slope(std::span<const Exchange> exchanges, Direction direction) {
  const Exchange& first = exchanges.front();
  std::vector<Point> hull;
  hull.reserve(32);
  double mean_time = 0;
  for (const Exchange& exchange : exchanges) {
    const Point point{to_seconds(exchange.at - first.at),
                      to_seconds(exchange.*direction - first.*direction)};
    mean_time += point.time / static_cast<double>(exchanges.size());
    if (!hull.empty() && point.time <= hull.back().time) continue;
    while (hull.size() >= 2 &&
           slope(hull[hull.size() - 2], hull.back()) >= slope(hull.back(), point)) {
      hull.pop_back();
    }
    hull.push_back(point);
  }
  for (size_t end = 1; end < hull.size(); ++end) {
    if (hull[end].time >= mean_time) return slope(hull[end - 1], hull[end]);
  }
  return 0;
}

struct Floor {
  Duration level;
  Duration median_height;
};

Floor find_floor(std::span<const Exchange> exchanges, Direction direction, double rate) {
  std::vector<Duration> delays;
  delays.reserve(exchanges.size());
  for (const Exchange& exchange : exchanges) {
    delays.push_back(exchange.*direction +
                     from_seconds(rate * to_seconds(exchanges.back().at - exchange.at)));
  }
  const Duration level = std::ranges::min(delays);
  return {level, median_of(std::move(delays)) - level};
}

}  // namespace

RateFit fit_rate(std::span<const Exchange> exchanges) {
  const double outward = floor_slope(exchanges, &Exchange::outward);
  const double back = floor_slope(exchanges, &Exchange::back);
  return {std::clamp((outward - back) / 2, -kLargestRate, kLargestRate),
          std::abs(outward + back) / 2};
}

FloorFit fit_floor(std::span<const Exchange> exchanges, double rate) {
  const Floor outward = find_floor(exchanges, &Exchange::outward, rate);
  const Floor back = find_floor(exchanges, &Exchange::back, -rate);
  return {.line = {exchanges.back().at, (outward.level - back.level) / 2, rate},
          .round_trip = outward.level + back.level,
          .jitter = std::min(std::max(outward.median_height, back.median_height), kMostJitter)};
}

}  // namespace lockstep
