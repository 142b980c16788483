#include "lab/real/demo_match.h"

#include <fmt/format.h>

namespace lockstep::lab {
namespace {

constexpr Duration kLongestNotice = 10s;
/// The stadium's pictures come this long before kick-off.
constexpr Duration kLineUp = 3s;

std::string line(std::string_view title, std::string_view words) {
  return fmt::format("  {:<11} {}\n", title, words);
}

}  // namespace

RunningOrder::RunningOrder(Duration measured) : end(kMeasuredStart + measured) {
  kick_off = kNodesStart + std::clamp<Duration>((end - kNodesStart) / 5, 7s, 25s);
  const Duration length = end - kick_off;
  relay_dies = std::max(kick_off + std::min<Duration>(length / 10, 10s), kMeasuredStart + 500ms);
  half_time = kick_off + (length * 7 / 20);
  second_half = kick_off + (length * 11 / 20);
  extended = kick_off + (length * 12 / 20);
  planned_end = end - std::chrono::ceil<std::chrono::seconds>(length / 5);
}

std::vector<FaultSpec> RunningOrder::faults() const {
  const auto switch_to = [this](std::string_view feed, TrueTime at) {
    const Duration notice = std::clamp<Duration>((end - kick_off) / 10, 4s, kLongestNotice);
    return FaultSpec{.kind = FaultKind::kSwitch,
                     .begin = at - notice,
                     .node = "eu",
                     .add = notice,
                     .via = "source",
                     .feed = std::string(feed)};
  };
  std::vector<FaultSpec> all{{.kind = FaultKind::kCutInput,
                              .begin = kNodesStart,
                              .end = kick_off - kLineUp,
                              .node = "source",
                              .feed = std::string(kMainFeed)},
                             {.kind = FaultKind::kKill,
                              .begin = relay_dies,
                              .end = relay_dies + 15s,
                              .node = std::string(kBusiestRelay)},
                             switch_to(kDemoStudio, half_time)};
  if (second_half > half_time + 3s) all.push_back(switch_to(kMainFeed, second_half));
  std::ranges::stable_sort(all, {}, &FaultSpec::begin);
  return all;
}

RightsFile demo_plan(const World& world, const RunningOrder& order, UtcTime date_at_zero) {
  const UtcTime start = date_at_zero + (kNodesStart - kMeasuredStart);
  Rights plan = world.rights(world.authority(), start).read().value().rights();
  plan.feeds = world.priority();
  plan.slates = {std::string(kMainFeed)};
  plan.planned_at = start;
  for (const NodeSpec& node : world.nodes()) {
    plan.hosts.push_back({node.name, node.role, world.scenario().regions[node.region].name,
                          node.role == Role::kEdge ? node.name : "",
                          node.role == Role::kRelay ? std::vector<std::string>{} : plan.feeds});
  }
  const Period planned{start + (order.kick_off - kNodesStart),
                       start + (order.planned_end - kNodesStart)};
  plan.matches.push_back({kDemoMatch, {std::string(kMainFeed)}, planned});
  return RightsFile::sign(plan, world.authority(), start);
}

std::string match_summary(const Report& report, const MatchNotes& notes) {
  std::string text = "How it went, by what came out of the sites and by their logs:\n";
  if (notes.slate > 0s) {
    text += line("Slate", fmt::format("up for {:.0f} s, until the stadium's pictures came",
                                      to_seconds(notes.slate)));
  }
  for (const FaultReport& fault : report.faults) {
    if (!fault.what.starts_with(to_string(FaultKind::kKill))) continue;
    text += line("Failover",
                 fmt::format("a relay died, and that cost {} frames of the match", fault.missed));
  }
  for (const SwitchReport& order : report.switches) {
    text += line("Switch", fmt::format("{} of {} sites changed to {} on the same frame",
                                       order.cut_together, order.edges, order.feed));
  }
  if (notes.extra_time > 0s)
    text += line("Extra time", fmt::format("{} s were added on air", notes.extra_time / 1s));
  text += line("Frames",
               fmt::format("{} of {} played, bit-exact; the worst site missed {}",
                           report.due - report.missed, report.due, report.missed_at_worst_edge));
  if (report.due == report.missed) return text;
  return text + line("Timing",
                     fmt::format("{:.1f} s behind the encoder, and sites at most {:.1f} ms apart",
                                 report.greatest_delay_ms / 1000, report.skew_max_ms));
}

}  // namespace lockstep::lab
