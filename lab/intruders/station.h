#pragma once

#include "core/ts/test_stream.h"
#include "lab/virtual/test_node.h"

namespace lockstep::test {

using Names = std::vector<std::string>;

inline std::vector<FeedSettings> feeds_named(const Names& names) {
  std::vector<FeedSettings> feeds;
  for (const std::string& name : names) feeds.push_back({.name = name});
  return feeds;
}

inline Credentials key_of(const std::string& name, Role role, const Names& feeds) {
  if (role != Role::kSource) return test_credentials(name, role);
  return test_authority().admit_source(name, feeds, seed_of(name), kTestDate,
                                       kTestDate + (24h * 365));
}

/// A source has an encoder for each open feed.
class Station final : public TestNode {
 public:
  Station(TestNetwork& test_network, const Address& own_address, const Credentials& key,
          NodeSettings settings, const Names& feeds)
      : TestNode(test_network, own_address,
                 {std::move(settings), key, digest_of(encode(test_network.random.next())),
                  feeds_named(feeds)}) {}

  void play(const std::string& feed, const FramePtr& frame) override {
    played[feed].push_back(frame);
  }

  [[nodiscard]] NodeStatus of(const std::string& feed) const {
    return node.status(network.now, feed);
  }
  [[nodiscard]] Names warnings() const {
    Names found;
    for (const Event& event : events) {
      if (event.severity != Severity::kInfo) found.push_back(event.message);
    }
    return found;
  }
  std::uint64_t bytes_received() { return node.links().counters().bytes_received; }

  std::map<std::string, std::vector<FramePtr>> played;
  /// Feeds whose encoder has not started.
  Names idle;

 private:
  struct Encoder {
    ts::TestStream stream;
    LocalTime started;
  };

  LocalTime read_input(LocalTime now) override {
    LocalTime next = kNever;
    if (node.links().credentials().certificate.role != Role::kSource) return next;
    for (Node* feed : node.feeds()) {
      if (std::ranges::count(idle, feed->feed()) > 0) continue;
      if (!encoders_.contains(feed->feed())) {
        encoders_.emplace(feed->feed(), Encoder{ts::TestStream({.picture_bytes = 2000,
                                                                .keyframe_bytes = 6000,
                                                                .seed = stable_hash(feed->feed())}),
                                                now});
      }
      Encoder& encoder = encoders_.at(feed->feed());
      while (now >= encoder.started + encoder.stream.time())
        feed->input().handle_bytes(now, now, encoder.stream.next_frame());
      next = std::min(next, encoder.started + encoder.stream.time());
    }
    return next;
  }

  std::map<std::string, Encoder> encoders_;
};

}  // namespace lockstep::test
