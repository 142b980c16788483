#pragma once

#include "core/link/test_network.h"
#include "lab/virtual/virtual_host.h"

namespace lockstep::test {

/// A VirtualHost on a TestNetwork, for tests that must see or alter each packet. A test adds the
/// encoder and keeps what is played.
class TestNode : public TestHost, public lab::VirtualMachine {
 public:
  TestNode(TestNetwork& test_network, const Address& own_address, lab::VirtualHost::Setup setup);

  void receive(LocalTime now, LineIndex line, const Address& from, MutableBytes datagram) override;
  LocalTime advance(LocalTime now) override;

  [[nodiscard]] NodeStatus status() const { return node.status(now()); }
  /// Its events, for a failed test to show.
  [[nodiscard]] std::string log() const;

  /// Its oscillator and its date jump. To set them back as it thaws is to have them stand still.
  void jump_clock(Duration by);

  /// By its oscillator as that now runs.
  LocalTime started = network.now;
  /// It stands still until then, while its socket fills.
  LocalTime frozen_until = kLongAgo;
  Duration date_error{};
  /// The sum of all jumps.
  Duration clock_error{};
  /// Each message opens with its time.
  std::vector<Event> events;
  lab::VirtualHost::Disk disk;
  lab::VirtualHost program;
  Host& node = program.host();

 private:
  struct Arrival {
    LocalTime time;
    LineIndex line;
    Address from;
    Bytes bytes;
  };

  /// Hands `node` the encoder's bytes that are due, and returns when more will be.
  virtual LocalTime read_input(LocalTime now) = 0;

  [[nodiscard]] LocalTime now() const final { return network.now + clock_error; }
  [[nodiscard]] UtcTime date() const final {
    return kTestDate + now().time_since_epoch() + date_error;
  }
  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) final {
    return post(line, to, size);
  }
  void report(Event event) final;

  std::vector<Arrival> socket_;
};

}  // namespace lockstep::test
