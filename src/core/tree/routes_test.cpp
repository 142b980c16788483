#include "core/tree/routes.h"

#include <gmock/gmock.h>

#include "core/tree/test_tree.h"

namespace lockstep::test {
namespace {

class Correspondent final : public TreeHost, RoutedListener {
 public:
  using TreeHost::TreeHost;

  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    const bool is_up = static_cast<TreeMessage>(message[0]) == TreeMessage::kUp;
    is_up ? post.handle_up(now, from, message.subspan(1))
          : post.handle_down(now, from, message.subspan(1));
  }
  void handle_from_node(LocalTime /*now*/, const Sender& /*sender*/, ByteView /*body*/) override {
    ++received;
  }
  void handle_from_source(LocalTime /*now*/, ByteView /*message*/) override { ++received; }

  Routes post{context, directory, *this};
  int received = 0;
};

TEST(Routes, ANodeThatWasAnsweredOnAnOldRouteIsStillHeard) {
  TestNetwork network;
  Correspondent source{network, "source", Role::kSource};
  Correspondent edge{network, "edge", Role::kEdge};
  source.context.leading = true;
  edge.context.parent = source.id();
  edge.dialling = {source.address};
  network.run_for(1s);
  edge.post.send_to_source(network.now, bytes_of("first"));
  network.run_for(40s);

  source.post.send_from_source(network.now, edge.id(), bytes_of("answer"));
  source.post.forget_old(network.now);
  network.run_for(1s);
  ASSERT_EQ(edge.received, 1);
  edge.post.send_to_source(network.now, bytes_of("second"));
  network.run_for(1s);
  EXPECT_EQ(source.received, 2);
}

}  // namespace
}  // namespace lockstep::test
