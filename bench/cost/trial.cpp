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

Outcome try_srt(const World& world, RigOptions options) {
  options.stand_in = std::bind_front(srt_command, std::cref(world));
  return {Rig(world, options).run()};
}

}  // namespace lockstep::lab
