#include "core/pull/brim.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace lockstep {
namespace {

constexpr double kPacketBits = 10'000;
constexpr Duration kLeastWindow = 120ms;
constexpr Duration kLongestWindow = 2s;
constexpr double kLeastWindowBits = 64 * kPacketBits;
constexpr size_t kMostPoints = 8192;
/// A run of losses is seldom random, but one dropout must not outweigh all else.
constexpr int kMostWeight = 4;
/// How far under the brim a loss may seem to be: a bucket drops with most of a packet left in it,
/// and arrivals are not stamped exactly.
constexpr double kToleranceBits = 1.5 * kPacketBits;
constexpr Duration kTolerance = 500us;
constexpr int kLeastRun = 3;
constexpr int kRunsInWindow = 7;
constexpr double kShareOnBrim = 0.7;
constexpr int kLeastOnBrim = 6;
constexpr double kLeastBitsOnBrim = 12 * kPacketBits;
constexpr Duration kClearLength = 70ms;
/// With two more for each loss that lies under it.
constexpr int kClearWeight = 18;

}  // namespace

void Brim::add(LocalTime arrived, size_t wire_bytes) {
  const Point last = points_.empty() ? Point{kLongAgo} : points_.back();
  if (arrived > last.at) points_.push_back({arrived, last.bits});
  points_.back().bits += 8 * static_cast<double>(wire_bytes);
  while (points_.size() > kMostPoints || arrived > points_.front().at + kLongestWindow)
    points_.pop_front();
}

void Brim::note_lost(LocalTime after, int count) {
  const auto point = std::ranges::lower_bound(points_, after, {}, &Point::at);
  if (point != points_.end() && point->at == after)
    point->lost = std::min(point->lost + count, kMostWeight);
}

std::optional<Brim::Sighting> Brim::find() const {
  const auto recent = std::ranges::partition_point(points_, [&](const Point& point) {
    const bool are_enough = points_.back().bits > point.bits + kLeastWindowBits;
    return points_.back().at > point.at + (are_enough ? kLeastWindow : kLongestWindow / 2);
  });
  const std::optional<Sighting> sighting = find_from(recent, 1);
  if (sighting) return sighting;
  // Where packets come in clumps, a bucket drops one run at the end of each.
  auto first = points_.end();
  for (int runs = 0; first != points_.begin() && runs < kRunsInWindow;)
    runs += (--first)->lost >= kLeastRun ? 1 : 0;
  return find_from(first, kLeastRun);
}

std::optional<Brim::Sighting> Brim::find_from(const std::deque<Point>::const_iterator& first,
                                              int least_run) const {
  const auto slope = [](const Point& from, const Point& to) {
    return (to.bits - from.bits) / to_seconds(to.at - from.at);
  };
  std::vector<Point> losses;
  std::vector<Point> hull;
  for (const Point& point : std::ranges::subrange(first, points_.end())) {
    if (point.lost >= least_run) losses.push_back(point);
    while (hull.size() > 1 && slope(hull.end()[-2], hull.back()) <= slope(hull.back(), point))
      hull.pop_back();
    hull.push_back(point);
  }
  if (std::ssize(losses) < kLeastOnBrim) return std::nullopt;

  // The only candidate is the edge of the convex hull that lies over the middle loss.
  const auto end = std::ranges::upper_bound(hull, losses[losses.size() / 2].at, {}, &Point::at);
  const double bps = slope(end[-1], *end);
  const auto weight = [&] {
    int sum = 0;
    for (const Point& loss : losses) sum += loss.lost;
    return sum;
  };
  const int all = weight();
  std::erase_if(losses, [&](const Point& loss) {
    return loss.bits + kToleranceBits <
           end->bits + (bps * to_seconds(loss.at - end->at - kTolerance));
  });
  if (std::ssize(losses) < kLeastOnBrim || weight() < kShareOnBrim * all ||
      losses.back().bits < losses.front().bits + kLeastBitsOnBrim) {
    return std::nullopt;
  }
  return Sighting{bps, losses.back().at >= losses.front().at + kClearLength &&
                           weight() >= kClearWeight + (2 * (all - weight()))};
}

}  // namespace lockstep
