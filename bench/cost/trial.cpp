#include "bench/cost/trial.h"

#include <fmt/format.h>

#include "bench/cost/crowd.h"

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

Outcome try_lockstep(const World& world, const RigOptions& options, size_t stand_ins, double loss) {
  Rig rig(world, options);
  Crowd crowd(world, rig.clock(), {stand_ins, loss, rig.places()[kRelay]});
  Report report = rig.run();
  return {std::move(report), crowd.finish()};
}

Outcome try_srt(const World& world, RigOptions options) {
  options.stand_in = std::bind_front(srt_command, std::cref(world));
  return {Rig(world, options).run()};
}

}  // namespace lockstep::lab
