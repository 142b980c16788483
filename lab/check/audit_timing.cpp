#include <fmt/format.h>

#include <algorithm>

#include "lab/check/input_lag.h"

namespace lockstep::lab {
namespace {

constexpr Duration kSkewGate = 16700us;
/// So many frames in a row show where an edge's clock stands, since it may only slew.
constexpr size_t kNeighbours = 60;

/// Reorders `values`, which must not be empty.
Duration quantile(std::vector<Duration>& values, double share) {
  const auto place = values.begin() + std::lround(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, place);
  return *place;
}

std::optional<double> median_delay_ms(const NodeRecord& edge, size_t begin, size_t end) {
  std::vector<Duration> delays;
  for (size_t slot = begin; slot < end; ++slot) {
    if (edge.has(slot)) delays.push_back(edge.outputs[slot].delay());
  }
  return delays.empty() ? std::nullopt : std::optional(to_ms(quantile(delays, 0.5)));
}

/// How long before its sending each frame was captured. Where the encoder leaves that open, the
/// middle edge tells.
std::vector<Duration> capture_leads(const Record& record) {
  std::vector<Duration> leads(record.slots.size());
  for (size_t slot = 0; slot < leads.size(); ++slot) {
    const Duration slack = record.slots[slot].any().slack;
    if (slack < 1ms) continue;
    if (const std::optional<Duration> delay = record.middle_delay(slot))
      leads[slot] = std::clamp(record.latency() - *delay, Duration{}, slack);
  }
  return leads;
}

class WindowAudit {
 public:
  WindowAudit(const Record& record, const std::vector<Duration>& leads, NodeIndex edge)
      : record_(record), leads_(leads), edge_(record.nodes[edge]), index_(edge) {}

  /// Returns the share of frames within 1 ms.
  double run(Breaches& breaches) {
    std::vector<size_t> run;
    for (size_t slot = 0; slot <= edge_.outputs.size(); ++slot) {
      const bool present = edge_.has(slot);
      const bool broken = !run.empty() && slot - run.back() > kNeighbours / 2;
      if (run.size() == kNeighbours || broken || slot == edge_.outputs.size()) {
        judge(run, breaches);
        run.clear();
      }
      if (present) run.push_back(slot);
    }
    return judged_ == 0 ? 1 : static_cast<double>(close_) / static_cast<double>(judged_);
  }

 private:
  [[nodiscard]] Duration true_error(size_t slot) const {
    return edge_.outputs[slot].delay() + leads_[slot] - record_.latency();
  }

  [[nodiscard]] Duration write_time(size_t slot) const {
    const auto slow = edge_.slow_writes.find(slot);
    return slow == edge_.slow_writes.end() ? Duration{} : slow->second;
  }

  [[nodiscard]] bool is_in_window(size_t slot, Duration clock_error) const {
    const Duration error = true_error(slot) - clock_error;
    return error >= -kWindow && error + write_time(slot) <= kWindow;
  }

  /// Where the edge's clock stood, by the middle frame of the run.
  [[nodiscard]] Duration clock_error_in(const std::vector<size_t>& run) const {
    std::vector<Duration> errors(run.size());
    std::ranges::transform(run, errors.begin(), [this](size_t slot) { return true_error(slot); });
    // A synchronized clock is within the skew gate of the truth, so no more than that is forgiven.
    const Duration middle = std::clamp(quantile(errors, 0.5), -kSkewGate, kSkewGate);
    const auto fits = [&](Duration clock_error) {
      return std::ranges::all_of(run, [&](size_t slot) { return is_in_window(slot, clock_error); });
    };
    // The run is wrong if that does not fit. But its wrong frames may be the most, so those that
    // left at their true deadlines then say which are to blame.
    std::erase_if(errors, [](Duration error) { return std::chrono::abs(error) > kWindow; });
    if (fits(middle) || errors.empty()) return middle;
    const Duration of_punctual = quantile(errors, 0.5);
    return fits(of_punctual) ? middle : of_punctual;
  }

  void judge(const std::vector<size_t>& run, Breaches& breaches) {
    if (run.empty()) return;
    const Duration clock_error = clock_error_in(run);
    for (const size_t slot : run) {
      const Duration error = true_error(slot) - clock_error;
      ++judged_;
      if (std::chrono::abs(error) <= 1ms) ++close_;
      if (is_in_window(slot, clock_error)) continue;
      breaches.add({error < -kWindow ? "early" : "late", record_.world->nodes()[index_].name, 1,
                    record_.output_time(edge_, slot),
                    fmt::format("frame {} left {:+.1f} ms from its true deadline, over {:.1f} ms",
                                slot, to_ms(true_error(slot)), to_ms(write_time(slot)))});
    }
  }

  const Record& record_;
  const std::vector<Duration>& leads_;
  const NodeRecord& edge_;
  NodeIndex index_;
  std::uint64_t judged_ = 0;
  std::uint64_t close_ = 0;
};

void audit_skew(const Record& record, Measured measured, Report& report, Breaches& breaches) {
  using Extreme = std::pair<std::int32_t, NodeIndex>;
  std::vector<Extreme> first(record.slots.size(), {INT32_MAX, 0});
  std::vector<Extreme> last(record.slots.size(), {INT32_MIN, 0});
  for (NodeIndex edge = record.world->first_edge(); edge < record.world->size(); ++edge) {
    const std::vector<Output>& outputs = record.nodes[edge].outputs;
    for (size_t slot = 0; slot < outputs.size(); ++slot) {
      if (outputs[slot].present == 0) continue;
      const Extreme here{outputs[slot].delay_us, edge};
      first[slot] = std::min(first[slot], here);
      last[slot] = std::max(last[slot], here);
    }
  }
  std::vector<Duration> skews;
  for (size_t slot = 0; slot < first.size(); ++slot) {
    if (first[slot].first > last[slot].first) continue;
    const Duration skew = std::chrono::microseconds(last[slot].first - first[slot].first);
    if (slot >= measured.begin && slot < measured.end) skews.push_back(skew);
    report.skew_max_ms = std::max(report.skew_max_ms, to_ms(skew));
    if (skew <= kSkewGate) continue;
    const auto& nodes = record.world->nodes();
    breaches.add(
        {is_from_parted_sources(record, slot) ? "skew_in_split" : "skew", "all edges", 1,
         record.deadline(slot),
         fmt::format("frame {} left {} {:.1f} ms after {}", slot, nodes[last[slot].second].name,
                     to_ms(skew), nodes[first[slot].second].name)});
  }
  if (!skews.empty()) report.skew_p99_ms = to_ms(quantile(skews, 0.99));
}

void sum_up_edges(Report& report) {
  std::vector<double> medians;
  for (const EdgeReport& edge : report.edges) {
    if (edge.median_delay_ms) medians.push_back(*edge.median_delay_ms);
    if (std::abs(edge.delay_trend_ms.value_or(0)) > std::abs(report.delay_trend_ms)) {
      report.delay_trend_ms = *edge.delay_trend_ms;
    }
    report.within_1ms = std::min(report.within_1ms, edge.within_1ms);
    report.first_frame_s = std::max(report.first_frame_s, edge.first_frame_s);
  }
  if (std::ranges::any_of(report.edges, [](const EdgeReport& edge) { return edge.output == 0; })) {
    report.first_frame_s.reset();
  }
  if (medians.empty()) return;
  report.least_delay_ms = std::ranges::min(medians);
  report.greatest_delay_ms = std::ranges::max(medians);
  report.steady_skew_ms = report.greatest_delay_ms - report.least_delay_ms;
}

}  // namespace

void audit_timing(const Record& record, Measured measured, Report& report, Breaches& breaches) {
  std::vector<Duration> leads = capture_leads(record);
  const size_t quarter = (measured.end - measured.begin) / 4;
  NodeIndex index = record.world->first_edge();
  for (EdgeReport& edge : report.edges) {
    const NodeRecord& node = record.nodes[index];
    if (inputs_lag(record)) leads = capture_leads_with_lag(record, node);
    edge.within_1ms = WindowAudit(record, leads, index++).run(breaches);
    edge.median_delay_ms = median_delay_ms(node, measured.begin, measured.end);
    const auto early = median_delay_ms(node, measured.begin, measured.begin + quarter);
    const auto late = median_delay_ms(node, measured.end - quarter, measured.end);
    if (early && late) edge.delay_trend_ms = *late - *early;
    if (node.first_slot) {
      edge.first_frame_s = to_seconds(record.output_time(node, *node.first_slot) - kNodesStart);
    }
  }
  sum_up_edges(report);
  audit_skew(record, measured, report, breaches);
}

}  // namespace lockstep::lab
