// What the link layer costs without the kernel: cmake --build build -t link-bench; build/link-bench

#include <fmt/core.h>
#include <malloc.h>

#include <deque>

#include "core/link/test_network.h"

namespace lockstep::test {
namespace {

constexpr size_t kEdges = 280;

/// Keeps what it sends instead, once `kept` is set, and forgets what it receives.
class Bench final : public LinkHost {
 public:
  using LinkHost::LinkHost;

  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override {
    if (kept == nullptr) return post(line, to, size);
    kept->resize(size);
    return *kept;
  }
  void handle_message(LocalTime /*now*/, LocalTime /*arrived*/, const Peer& /*from*/, Path /*path*/,
                      ByteView /*message*/) override {}

  Bytes* kept = nullptr;
};

template <class Work>
double nanoseconds_for(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return static_cast<double>((std::chrono::steady_clock::now() - start) / 1ns);
}

void time_packets(Bench& relay, std::deque<Bench>& edges, size_t message_bytes) {
  constexpr int kRounds = 1000;
  const Bytes message(message_bytes, 0x10);
  const LocalTime now = relay.network.now;
  std::vector<Bytes> packets(kEdges);
  std::vector<NodeId> ids;
  std::ranges::transform(edges, std::back_inserter(ids), &Bench::id);
  double sending = 0;
  double receiving = 0;
  for (int round = 0; round < kRounds; ++round) {
    sending += nanoseconds_for([&] {
      for (size_t i = 0; i < kEdges; ++i) {
        relay.kept = &packets[i];
        relay.links.send(now, ids[i], message);
      }
    });
    receiving += nanoseconds_for([&] {
      for (size_t i = 0; i < kEdges; ++i) edges[i].receive(now, relay.address, packets[i]);
    });
  }
  relay.kept = nullptr;
  fmt::print("{} bytes to each of {} peers in turn: {:.0f} ns to send, {:.0f} ns to receive\n",
             message_bytes, kEdges, sending / kRounds / kEdges, receiving / kRounds / kEdges);
}

void time_connecting(double loss) {
  std::vector<double> delays;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    TestNetwork network(seed);
    network.one_way = 190ms;
    network.loss = loss;
    LinkHost relay(network, "relay");
    LinkHost edge(network, "edge", Role::kEdge);
    edge.dialling = {relay.address};
    const LocalTime start = network.now;
    network.run_until([&] { return relay.ups > 0; }, 10s);
    delays.push_back(to_ms(network.now - start));
  }
  std::ranges::sort(delays);
  fmt::print(
      "simulated, 380 ms round trip, {:.0f}% loss: both ends up after {} ms (median), {} ms "
      "(99%), {} ms (worst of {})\n",
      loss * 100, delays[delays.size() / 2], delays[delays.size() * 99 / 100], delays.back(),
      delays.size());
}

void run() {
  TestNetwork network;
  Bench relay(network, "relay");
  std::deque<Bench> edges;
  for (size_t i = 0; i < kEdges; ++i) {
    edges.emplace_back(network, fmt::format("edge{}", i), Role::kEdge).dialling = {relay.address};
  }
  const size_t heap = mallinfo2().uordblks;
  fmt::print("a handshake, both ends together: {:.0f} us\n",
             nanoseconds_for([&] { network.run_for(50ms); }) / kEdges / 1000);
  network.run_for(10s);
  fmt::print("memory for one end of a link: {} bytes\n",
             (mallinfo2().uordblks - heap) / kEdges / 2);
  for (const size_t bytes : {size_t{40}, kSafeMessageBytes}) time_packets(relay, edges, bytes);
  for (const double loss : {0.0, 0.1, 0.3}) time_connecting(loss);
}

}  // namespace
}  // namespace lockstep::test

int main() { lockstep::test::run(); }
