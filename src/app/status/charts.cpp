#include "app/status/charts.h"

#include "core/base/utc_text.h"

namespace lockstep {
namespace {

// A quarter of an hour, and twelve hours.
constexpr Duration kRecentPeriod = 5s;
constexpr size_t kRecentPoints = 180;
constexpr Duration kDayPeriod = 2min;
constexpr size_t kDayPoints = 360;

float ms_or_unknown(std::optional<Duration> span) {
  return span ? static_cast<float>(to_ms(*span)) : NAN;
}

}  // namespace

void Charts::Series::add(const Point& point) {
  const auto add_to = [&point](std::deque<Point>& points, Duration period, size_t most) {
    const UtcTime start = point.at - point.at.time_since_epoch() % period;
    if (points.empty() || points.back().at != start) {
      points.push_back({start, point.readings});
      if (points.size() > most) points.pop_front();
    }
    Point& worst = points.back();
    for (size_t index = 0; index < kReadings; ++index) {
      float& held = worst.readings[index];
      const float fresh = point.readings[index];
      held = index == kSpare ? std::fmin(held, fresh) : std::fmax(held, fresh);
    }
    worst.missed += point.missed;
  };
  add_to(recent, kRecentPeriod, kRecentPoints);
  add_to(day, kDayPeriod, kDayPoints);
}

Json Charts::Series::json() const {
  const auto list_of = [](const std::deque<Point>& points) {
    Json list = Json::array();
    for (const auto& [at, readings, missed] : points) {
      list.push_back({{"at", utc_text(at)},
                      {"time_to_spare_ms", rounded(readings[kSpare], 1)},
                      {"lowest_latency_ms", rounded(readings[kLowest], 1)},
                      {"loss", rounded(readings[kLoss])},
                      {"clock_error_ms", rounded(readings[kClock], 100)},
                      {"frames_missed", missed}});
    }
    return list;
  };
  return {{"recent", list_of(recent)}, {"day", list_of(day)}};
}

Charts::Point Charts::point_of(UtcTime date, const NodeView& node) {
  if (!node.answers()) return {date, {NAN, NAN, NAN, NAN}};
  const NodeSummary& summary = *node.summary;
  return {date,
          {ms_or_unknown(summary.time_to_spare), ms_or_unknown(summary.lowest_latency),
           summary.parent ? summary.parent->loss : NAN,
           summary.clock.locked ? ms_or_unknown(summary.clock.estimated_error) : NAN}};
}

void Charts::add(const Snapshot& snapshot) {
  if (snapshot.taken_at < next_at_ || !snapshot.own.date) return;
  next_at_ = snapshot.taken_at + 1s;
  const std::lock_guard lock(mutex_);
  // Nodes that have left the wall take their charts with them.
  std::map<std::string, Series> before = std::exchange(nodes_, {});
  std::vector<Point> edges;
  std::uint32_t missed = 0;
  for (const NodeView& node : snapshot.cluster.nodes) {
    const NodeSummary& summary = *node.summary;
    nodes_.insert(before.extract(summary.name));
    Series& series = nodes_[summary.name];
    Point point = point_of(*snapshot.own.date, node);
    const std::uint64_t earlier = std::exchange(series.frames_missed, node.tally.most_missed)
                                      .value_or(node.tally.most_missed);
    point.missed = node.tally.most_missed - std::min(earlier, node.tally.most_missed);
    series.add(point);
    missed = std::max(missed, point.missed);
    if (node.delivers()) edges.push_back(point);
  }
  add_edges(*snapshot.own.date, edges, missed);
}

void Charts::add_edges(UtcTime date, const std::vector<Point>& edges, std::uint32_t missed) {
  Point worst{date, {NAN, NAN, NAN, NAN}, missed};
  Point median{date, worst.readings};
  for (size_t index = 0; index < kReadings; ++index) {
    std::vector<float> values;
    for (const Point& edge : edges) {
      if (!std::isnan(edge.readings[index])) values.push_back(edge.readings[index]);
    }
    if (values.empty()) continue;
    std::ranges::sort(values);
    worst.readings[index] = index == kSpare ? values.front() : values.back();
    median.readings[index] = values[values.size() / 2];
  }
  std::vector<std::uint32_t> misses(edges.size());
  std::ranges::transform(edges, misses.begin(), &Point::missed);
  std::ranges::sort(misses);
  if (!misses.empty()) median.missed = misses[misses.size() / 2];
  worst_.add(worst);
  median_.add(median);
}

// The lock is held only for a copy, since the collector may be waiting for it.
Json Charts::of_node(const std::string& name) const {
  std::unique_lock lock(mutex_);
  const auto found = nodes_.find(name);
  const Series series = found == nodes_.end() ? Series{} : found->second;
  lock.unlock();
  return series.json();
}

Json Charts::of_feed() const {
  std::unique_lock lock(mutex_);
  const Series worst = worst_;
  const Series median = median_;
  lock.unlock();
  return {{"worst", worst.json()}, {"median", median.json()}};
}

}  // namespace lockstep
