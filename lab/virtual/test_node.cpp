#include "lab/virtual/test_node.h"

#include <fmt/format.h>

namespace lockstep::test {

TestNode::TestNode(TestNetwork& test_network, const Address& own_address,
                   lab::VirtualHost::Setup setup)
    : TestHost(test_network, own_address, setup.settings.lines.size()),
      program(std::move(setup), disk, *this) {}

void TestNode::receive(LocalTime now, LineIndex line, const Address& from, MutableBytes datagram) {
  socket_.push_back({now + clock_error, line, from, {datagram.begin(), datagram.end()}});
}

LocalTime TestNode::advance(LocalTime now) {
  if (now < frozen_until) return frozen_until;
  const LocalTime local = now + clock_error;
  LocalTime next_input = kNever;
  const LocalTime next_turn = program.take_turn([&](Host& host) {
    for (Arrival& arrival : std::exchange(socket_, {})) {
      host.handle_datagram(local, std::min(arrival.time, local), arrival.line, arrival.from,
                           arrival.bytes);
    }
    next_input = read_input(local);
  });
  return std::min(next_turn, next_input) - clock_error;
}

void TestNode::jump_clock(Duration by) {
  clock_error += by;
  started += by;
}

void TestNode::report(Event event) {
  event.message = fmt::format("{:.3f} s: {}", to_seconds(now() - started), event.message);
  events.push_back(std::move(event));
}

std::string TestNode::log() const {
  std::string lines;
  for (const Event& event : events) lines += fmt::format("{} at {}\n", event.name, event.message);
  return lines;
}

}  // namespace lockstep::test
