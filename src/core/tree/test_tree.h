#pragma once

// What the parts of the tree need around them, with a clock that is right and an open epoch.

#include "core/feed/test_feed.h"
#include "core/tree/directory.h"

namespace lockstep::test {

class TreeHost : public LinkHost {
 public:
  TreeHost(TestNetwork& test_network, const std::string& name, Role role)
      : LinkHost(test_network, name, role) {
    clock.found(network.now, TimelineId{1}, TestFeed::kStart);
    clock.set_leading(network.now, true);
    feed.open(network.now, signer.signed_epoch);
    context.self = id();
    context.role = role;
  }

  TestFeed signer;
  NoRoutes routes;
  FeedClock clock{{}, 1, links, routes, *this};
  FrameLog log;
  Feed feed{links, log};
  TreeContext context{
      .links = links, .feed = feed, .clock = clock, .events = *this, .random = Random{1}};
  Directory directory{context, std::nullopt};
};

}  // namespace lockstep::test
