// Someone with no key, on the path between two nodes, who may alter, drop, repeat and redirect.

#include <set>

#include "core/link/test_network.h"
#include "tests/fuzz/target.h"

namespace lockstep::fuzz {
namespace {

using namespace lockstep::test;

/// Decides what becomes of one datagram.
bool interfere(Reader& script, TestNetwork& network, Datagram& datagram) {
  const auto action = script.take<std::uint8_t>() % 8;
  Datagram copy = datagram;
  copy.delay = 4ms * script.take<std::uint8_t>();
  if (action == 1) mutate(script, copy.bytes);
  if (action == 2) ++copy.from.port;
  if (action == 3) std::swap(copy.from, copy.to);
  if (action == 4) {
    const ByteView bytes = script.raw(script.take<std::uint8_t>());
    copy.bytes.assign(bytes.begin(), bytes.end());
  }
  if (action == 5) mutate(script, datagram.bytes);
  if (action >= 1 && action <= 6) network.inject(copy);
  return action != 7;
}

void run(ByteView input) {
  static const Credentials relay_key = test_credentials("relay", Role::kRelay);
  static const Credentials edge_key = test_credentials("edge", Role::kEdge);
  Reader script(input);
  TestNetwork network;
  LinkHost relay(network, relay_key);
  LinkHost edge(network, edge_key);
  edge.dialling = {relay.address};
  if (script.take<bool>()) relay.dialling = {edge.address};
  network.tamper = [&](Datagram& datagram) { return interfere(script, network, datagram); };

  std::uint32_t sent = 0;
  const auto message = [](std::uint32_t number) {
    return encode(std::uint8_t{0x10}, number, mix(number));
  };
  const auto talk = [&](Duration pause) {
    edge.links.send(network.now, relay.id(), message(sent));
    relay.links.send(network.now, edge.id(), message(sent++));
    network.run_for(pause);
  };
  while (!script.rest().empty()) talk(30ms);
  for (int second = 0; second < 6; ++second) talk(1s);

  for (LinkHost* host : {&relay, &edge}) {
    require(!host->messages.empty() && host->messages.back() == message(sent - 1),
            "the link works once the interference ends");
    require(host->ups == 1, "a peer that never restarted comes up once");
    std::set<std::uint32_t> seen;
    for (const Bytes& received : host->messages) {
      const auto number = Reader(ByteView(received).subspan(1)).take<std::uint32_t>();
      require(received == message(number), "every message is one that was sent");
      require(seen.insert(number).second, "no message comes twice");
    }
  }
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  lockstep::fuzz::run({data, size});
  return 0;
}
