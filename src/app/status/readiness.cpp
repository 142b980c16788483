#include "app/status/readiness.h"

#include <fmt/format.h>

#include "app/status/wording.h"
#include "core/base/taker_name.h"

namespace lockstep {
namespace {

using enum Readiness;

/// There and back, which is about twice the 7% each way that a set is planned for.
constexpr int kRiskyLossPercent = 30;
/// From here a clock may be slow to lock, or never do so; see docs/clocks.md.
constexpr int kRiskyJitterMs = 20;
/// No sound crystal is so far off.
constexpr int kRiskyDriftPpm = 250;
constexpr double kRoomForRepairs = 1.3;

Verdict of_downlink(const CheckIn& said, double bps) {
  const double downlink = said.downlink_kbps * 1e3;
  if (said.downlink_kbps == 0 || downlink >= bps * kRoomForRepairs) return {};
  return {downlink < bps ? kNotReady : kAtRisk,
          fmt::format("has a downlink of {:.1f} Mbps, for {:.1f} Mbps and the repairs",
                      downlink / 1e6, bps / 1e6)};
}

Verdict of_clock(const CheckIn& said) {
  if (said.drift_ppm > kRiskyDriftPpm)
    return {kAtRisk, fmt::format("has a clock that drifts by {} ppm or more", said.drift_ppm)};
  if (said.jitter_ms <= kRiskyJitterMs) return {};
  return {kAtRisk,
          fmt::format("has {} ms of jitter, so its clock may be slow to lock", said.jitter_ms)};
}

/// `site` is empty for an edge's own outputs, of which it tells only if none is open.
Verdict of_output(const OutputStates& output_states, std::string_view site,
                  const std::string& feed) {
  std::optional<OutputState> state = output_states.find(site, feed);
  if (!state && !site.empty()) state = output_states.find(site, OutputStates::kAnyFeed);
  if (state == OutputState::kFailing)
    return {kNotReady, "cannot open or connect its output of " + feed};
  if (state == OutputState::kNoReceiver) return {kNotReady, "has no receiver of " + feed};
  if (state == OutputState::kOpen || (!state && site.empty())) return {};
  if (state || output_states.is_whole()) return {kNotReady, "has no output of " + feed};
  return {kAwaited, "may have no receiver: its edge has not said"};
}

}  // namespace

std::string_view readiness_name(Readiness readiness) {
  constexpr std::array<std::string_view, 4> kNames{"not_ready", "at_risk", "awaited", "ready"};
  return kNames.at(static_cast<size_t>(readiness));
}

ReadinessJudge::ReadinessJudge(const AttendanceSheet& sheet, LogProgress progress, LocalTime now)
    : sheet_(sheet), progress_(progress), now_(now) {
  for (size_t host = 0; host < sheet.rows.size(); ++host) {
    if (const Rights::Host& planned = sheet.plan->hosts[host]; planned.role == Role::kRelay)
      relays_[node_id(planned.name)] = sheet.rows[host].last.round_trip_ms * 1ms;
  }
}

Verdict ReadinessJudge::of_presence(size_t host) const {
  const AttendanceSheet::Row& row = sheet_.rows[host];
  if (row.is_present(now_)) return {};
  if (row.heard_at != kLongAgo)
    return {kNotReady, "has not answered for " + length_text(now_ - row.heard_at)};
  if (row.is_awaited(now_)) return {kAwaited, "is expected"};
  return {kNotReady, "has not been heard from"};
}

Verdict ReadinessJudge::of_plan(size_t host) const {
  const AttendanceSheet::Row& row = sheet_.rows[host];
  const bool is_behind = row.last.progress < progress_ || row.heard_at == kLongAgo;
  if (is_behind && !row.is_present(now_)) return of_presence(host);
  if (is_behind && row.last.progress < sheet_.due) return {kAtRisk, "lacks the last change"};
  if (row.last.refuses_plan) return {kAtRisk, "could not put its part of the plan into force"};
  if (row.last.needs_restart) return {kAtRisk, "needs a restart for its part of the plan"};
  return is_behind ? Verdict{kAwaited, "has yet to confirm the last change"} : Verdict{};
}

Verdict ReadinessJudge::of_latency(const CheckIn& said, Duration latency) const {
  const Duration round_trip = said.round_trip_ms * 1ms;
  const auto relay = relays_.find(said.nearest);
  const Duration travel = (round_trip + (relay != relays_.end() ? relay->second : 0ns)) / 2;
  if (latency == 0ns || latency - travel > round_trip) return {};
  return {travel >= latency ? kNotReady : kAtRisk,
          fmt::format("is {} ms from the source, which leaves no time for repair in {} ms",
                      travel / 1ms, latency / 1ms)};
}

Verdict ReadinessJudge::of_line(const CheckIn& said) const {
  if (said.servers == 0) return {kAwaited, "has yet to measure its line"};
  if (said.dead_lines > 0) return {kAtRisk, "has " + counted(said.dead_lines, "dead line")};
  if (said.loss_percent > kRiskyLossPercent)
    return {kAtRisk, fmt::format("loses {}% of its packets, there and back", said.loss_percent)};
  if (said.servers == 1 && relays_.size() > 1) return {kAtRisk, "reaches only one server"};
  return {};
}

Verdict ReadinessJudge::of_edge(size_t host, const MatchDemand& demand) const {
  if (!sheet_.rows[host].is_present(now_)) return of_presence(host);
  const CheckIn& said = sheet_.rows[host].last;
  // Otherwise every command would make every site unready for a moment.
  Verdict by_plan = of_plan(host);
  if (by_plan.readiness == kAwaited) by_plan = {};
  return std::ranges::min({of_downlink(said, demand.bps), of_latency(said, demand.latency),
                           of_line(said), of_clock(said), by_plan},
                          {}, &Verdict::readiness);
}

Verdict ReadinessJudge::of_way_out(size_t host, const std::string& feed, const Rights::Match& match,
                                   const RightsIndex& rights) const {
  const Rights::Host& planned = sheet_.plan->hosts[host];
  const auto may_have = [&](std::string_view name) {
    return rights.allows_some(node_id(name), feed, match.own_time());
  };
  Verdict verdict =
      of_output(sheet_.rows[host].last.output_states, site_of_taker(planned.name), feed);
  const auto is_not_drawn = [&](const std::string& one) {
    return std::ranges::count(planned.feeds, one) == 0 ||
           sheet_.rows[host].last.output_states.find(OutputStates::kNotDrawn, one);
  };
  // A site that has wired up only some of a match's feeds will play the match.
  if (!is_taker(planned.name) && is_not_drawn(feed) &&
      !std::ranges::all_of(match.feeds, is_not_drawn)) {
    return {};
  }
  if (is_taker(planned.name) && !may_have(carrier_of(planned.name)))
    verdict = {kNotReady, "is on an edge that has no right to " + feed};
  const bool matters = verdict.readiness != kReady && std::ranges::count(planned.feeds, feed) > 0 &&
                       may_have(planned.name);
  return matters ? verdict : Verdict{};
}

}  // namespace lockstep
