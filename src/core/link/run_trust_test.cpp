#include <gmock/gmock.h>

#include <deque>

#include "core/link/test_network.h"

namespace lockstep::test {
namespace {

/// Joins datagrams into runs as the program does, and loses every run while it is `faulty`.
class OffloadingHost final : public LinkHost {
 public:
  using LinkHost::LinkHost;

  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override {
    const bool joins = size <= open_run_bytes_;
    if (joins) in_run.back() = true;
    in_run.push_back(joins);
    open_run_bytes_ = joins && size < open_run_bytes_ ? 0 : size;
    return LinkHost::add_datagram(line, to, size);
  }
  [[nodiscard]] bool joins_runs() const override { return true; }
  void end_run() override { open_run_bytes_ = 0; }

  /// Whether its next datagram gets out.
  bool passes() {
    end_run();
    const bool was_in_run = in_run.front();
    in_run.pop_front();
    ++(was_in_run ? sent_in_runs : sent_singly);
    return !was_in_run || !faulty;
  }

  bool faulty = false;
  std::deque<bool> in_run;
  int sent_in_runs = 0;
  int sent_singly = 0;

 private:
  size_t open_run_bytes_ = 0;
};

class Runs : public ::testing::Test {
 protected:
  Runs() {
    network.tamper = [this](const Datagram& datagram) {
      return (datagram.from == relay.address ? relay : edge).passes();
    };
    edge.dialling = {relay.address};
    network.run_for(1s);
  }

  /// Returns the share that arrived. A small message goes by itself now and then, as offers do.
  double feed_for(Duration span) {
    edge.messages.clear();
    relay.sent_in_runs = relay.sent_singly = 0;
    const Bytes symbol(1200, 0x10);
    double sent = 0;
    for (int frame = 0; frame < span / 20ms; ++frame, network.run_for(20ms)) {
      if (frame % 10 == 0) relay.links.send(network.now, edge.id(), Bytes(40, 0x20));
      for (int i = 0; i < 15; ++i, ++sent) relay.links.send(network.now, edge.id(), symbol);
    }
    return static_cast<double>(std::ranges::count(edge.messages, symbol)) / sent;
  }

  TestNetwork network;
  OffloadingHost relay{network, "relay"};
  OffloadingHost edge{network, "edge", Role::kEdge};
};

TEST_F(Runs, ADriverThatLosesThemIsGoneRoundForAsLongAsItDoes) {
  EXPECT_EQ(feed_for(2s), 1);
  relay.faulty = edge.faulty = true;
  feed_for(400ms);
  EXPECT_EQ(feed_for(20s), 1);
  EXPECT_EQ(relay.count_events("offload_broken"), 1);

  relay.faulty = edge.faulty = false;
  feed_for(5s);
  EXPECT_EQ(feed_for(2s), 1);
  EXPECT_GT(relay.sent_in_runs, 20 * relay.sent_singly);
}

TEST_F(Runs, LossAndOutagesAreNotBlamedOnThem) {
  for (int round = 0; round < 20; ++round) {
    for (const double loss : {0.07, 1.0, 0.3}) {
      network.loss = loss;
      feed_for(1s);
    }
  }
  EXPECT_EQ(relay.count_events("offload_broken"), 0);
  network.loss = 0;
  feed_for(5s);
  feed_for(1s);
  EXPECT_GT(relay.sent_in_runs, 20 * relay.sent_singly);
}

}  // namespace
}  // namespace lockstep::test
