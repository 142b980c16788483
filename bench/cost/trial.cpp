#include "bench/cost/trial.h"

#include <fmt/format.h>

#include "bench/cost/bed.h"
#include "bench/cost/floor.h"

namespace lockstep::lab {
namespace {

constexpr NodeIndex kSource = 0;
constexpr NodeIndex kRelay = 1;

Command srt_command(const World& world, const std::vector<Placement>& places, NodeIndex node) {
  // Chained gateways must split the latency; the lossy hop gets the larger part.
  const auto upstream_ms = static_cast<int>(0.7 * to_ms(world.scenario().latency));
  const auto downstream_ms = static_cast<int>(0.2 * to_ms(world.scenario().latency));
  const std::string listen = places[node].listen.to_string();
  const std::string feed = "udp://" + places[node].feed.to_string();
  if (node == kSource) {
    return {.words = {"srt-live-transmit", "-q", "-chunk:1316", feed + "?rcvbuf=4000000",
                      fmt::format("srt://{}?mode=listener&fc=32768&sndbuf=25000000", listen)}};
  }
  if (node == kRelay) {
    return {.words = {beside_this_program("srt-gateway"), listen,
                      places[kSource].known_as.to_string(), std::to_string(upstream_ms),
                      std::to_string(downstream_ms)}};
  }
  const HostPort own = *HostPort::parse(listen);
  return {.words = {"srt-live-transmit", "-q",
                    fmt::format("srt://{}?mode=caller&adapter={}&port={}",
                                places[kRelay].known_as.to_string(), own.host, own.port),
                    feed}};
}

void add_costs(Report& all, const Report& one) {
  all.missed_at_worst_edge += one.missed_at_worst_edge;
  all.skew_max_ms = std::max(all.skew_max_ms, one.skew_max_ms);
  for (size_t at = 0; at < all.roles.size(); ++at) {
    RoleReport& sum = all.roles[at];
    const RoleReport& role = one.roles.at(at);
    sum.mbps_sent += role.mbps_sent;
    sum.mean_cpu = sum.mean_cpu.value_or(NAN) + role.mean_cpu.value_or(NAN);
    sum.peak_memory_mb = sum.peak_memory_mb.value_or(NAN) + role.peak_memory_mb.value_or(NAN);
  }
}

}  // namespace

Outcome try_lockstep(const World& world, const RigOptions& options) {
  return {Rig(world, options).run()};
}

Outcome try_crowd(const World& world, RigOptions options, Segmenter segmenter, size_t stand_ins,
                  double loss) {
  // The servers' numbers pick the cores, and the floor takes the source's.
  const Bed bed(world.first_edge());
  const auto is_relay = [&](NodeIndex node) { return world.nodes()[node].role == Role::kRelay; };
  options.adjust_command = [&](NodeIndex node, Command& command) {
    if (!is_relay(node)) return;
    command.words.insert(command.words.begin(),
                         {"taskset", "-c", std::to_string(bed.own_core(node))});
  };
  Rig rig(world, options);
  StandIn::Plan plan{.loss = loss};
  std::ranges::copy_if(rig.places(), std::back_inserter(plan.relays), is_relay, &Placement::node);
  Crowd crowd(world, rig.clock(), segmenter, stand_ins, plan);
  std::future<double> floor = time_floor({.segmenter = segmenter,
                                          .mbps = world.scenario().feed.mbps,
                                          .children = stand_ins,
                                          .core = bed.own_core(kSource),
                                          .from = rig.clock().local(kMeasuredStart),
                                          .until = rig.clock().local(world.measured_end())});
  Report report = rig.run();
  return {std::move(report), crowd.finish(), floor.get()};
}

Outcome try_srt(std::span<const World> worlds, const RigOptions& options) {
  std::vector<std::future<Report>> runs;
  for (const World& world : worlds) {
    RigOptions own = options;
    own.stand_in = std::bind_front(srt_command, std::cref(world));
    if (!runs.empty()) own.keep.clear();
    runs.push_back(std::async(std::launch::async, [&world, own] { return Rig(world, own).run(); }));
  }
  Report all = runs.front().get();
  for (std::future<Report>& run : std::span(runs).subspan(1)) add_costs(all, run.get());
  return {std::move(all)};
}

}  // namespace lockstep::lab
