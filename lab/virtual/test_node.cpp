#include "lab/virtual/test_node.h"

#include <fmt/format.h>

namespace lockstep::test {

TestNode::TestNode(TestNetwork& test_network, const Address& own_address,
                   lab::VirtualHost::Setup setup)
    : TestHost(test_network, own_address, setup.settings.lines.size()),
      program(std::move(setup), disk, *this) {}

void TestNode::receive(LocalTime now, LineIndex line, const Address& from, MutableBytes datagram) {
  socket_.push_back({now, line, from, {datagram.begin(), datagram.end()}});
}

LocalTime TestNode::advance(LocalTime now) {
  if (now < frozen_until) return frozen_until;
  LocalTime next_input = kNever;
  const LocalTime next_turn = program.take_turn([&](Host& host) {
    for (Arrival& arrival : std::exchange(socket_, {})) {
      host.handle_datagram(now, arrival.time, arrival.line, arrival.from, arrival.bytes);
    }
    next_input = read_input(now);
  });
  return std::min(next_turn, next_input);
}

void TestNode::report(Event event) {
  event.message = fmt::format("{:.3f} s: {}", to_seconds(network.now - started), event.message);
  events.push_back(std::move(event));
}

std::string TestNode::log() const {
  std::string lines;
  for (const Event& event : events) lines += fmt::format("{} at {}\n", event.name, event.message);
  return lines;
}

}  // namespace lockstep::test
