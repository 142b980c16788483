// What the lab's emulator can carry. Bare sockets stand in for a scenario's nodes, and every server
// sends to every other node, so that the product's own limits play no part.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "lab/check/scenario_options.h"
#include "lab/real/emulator.h"
#include "os/net/scheduling.h"

namespace lockstep::lab {
namespace {

constexpr size_t kPayloadBytes = kDefaultPacketBytes - kIpv4UdpBytes;

struct StandIn {
  explicit StandIn(const Address& address) : socket(address) {}

  UdpSocket socket;
  UdpSender sender{socket};
  UdpReceiver receiver{socket};
};

/// Of all threads but this one.
Duration emulators_time() {
  timespec cpu{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu);
  return from_timespec(cpu) - thread_time();
}

void measure(const World& world, double gbps, std::uint64_t run) {
  Loopback loopback;
  const TrueClock clock = TrueClock::reading(kMeasuredStart - 2s);
  Emulator emulator(world, clock, loopback);
  std::deque<StandIn> nodes;
  std::vector<Address> addresses;
  for (NodeIndex node = 0; node < world.size(); ++node) {
    nodes.emplace_back(emulator.private_address(node));
    addresses.push_back(emulator.public_address(node));
  }
  raise_priority(Priority::kForwarding);

  Random random = world.random("traffic");
  const TrueTime begin = clock.now();
  double sent_bits = 0;
  double received_bits = 0;
  for (TrueTime now = begin; now < world.measured_end(); now = clock.now()) {
    while (sent_bits < gbps * 1e9 * to_seconds(now - begin) && clock.now() < now + 2ms) {
      const size_t from = random.below(world.first_edge());
      const Address& to = addresses[(from + 1 + random.below(world.size() - 1)) % world.size()];
      for (std::uint64_t i = 0; i < run; ++i)
        std::ranges::fill(nodes[from].sender.add(to, kPayloadBytes), 0);
      nodes[from].sender.flush();
      sent_bits += 8.0 * kDefaultPacketBytes * static_cast<double>(run);
    }
    for (StandIn& node : nodes) {
      while (node.receiver.next() != nullptr)
        received_bits += now >= kMeasuredStart ? 8.0 * kDefaultPacketBytes : 0;
    }
    sleep_until(clock.local(now + 500us));
  }
  const Lateness late = emulator.lateness();
  const auto packets = static_cast<double>(late.packets);
  fmt::print(
      "sent {:.2f} Gbps, and {:.2f} arrived, on {:.2f} cores; late by {:.2f} ms in the mean and "
      "{:.1f} at worst, {:.1f}% over 1 ms; {} overflowed\n",
      sent_bits / 1e9 / to_seconds(world.measured_end() - begin),
      received_bits / 1e9 / to_seconds(world.scenario().length),
      to_seconds(emulators_time()) / to_seconds(clock.now() - begin), to_ms(late.total) / packets,
      to_ms(late.worst), 100 * static_cast<double>(late.over_1ms) / packets, emulator.overflows());
}

}  // namespace
}  // namespace lockstep::lab

int main(int argc, char** argv) try {
  using namespace lockstep::lab;
  CLI::App app("Measures how well the lab's emulator keeps time under a load.");
  ScenarioOptions options;
  options.add_to(app);
  double gbps = 5;
  std::uint64_t run = 8;
  app.add_option("--gbps", gbps, "What all servers send together")->check(CLI::Range(0.01, 100.0));
  app.add_option("--run", run, "Packets that leave for one node at once")->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argc, argv);
  measure(World(options.load()), gbps, run);
} catch (const std::exception& error) {
  fmt::print(stderr, "bench-emulator: {}\n", error.what());
  return 2;
}
