#pragma once

// A feed that a host has open: its Node, and what joins that to the host.

#include "core/control/control.h"
#include "core/host/feed_view.h"
#include "core/node/node.h"

namespace lockstep {

class OpenFeed final : NodeHost {
 public:
  /// What all of a host's feeds have in common.
  struct Shared {
    const NodeSettings& settings;
    Links& links;
    const PeerFeeds& peer_feeds;
    Control& control;
    EventSink& events;
  };

  OpenFeed(const Shared& shared, const FeedSettings& feed, FeedTag tag, const SecretSeed& seed,
           FrameOutput* output, LocalTime now)
      : view(shared.links, shared.peer_feeds, std::bind_front(&OpenFeed::has_right, this),
             feed.name, tag),
        node(shared.settings, feed, view, seed, *this, output, now),
        control_(shared.control),
        events_(shared.events) {}

  FeedView view;
  Node node;
  /// When an edge last asked for it, here or at a relay that looks to this one.
  LocalTime wanted_at = kLongAgo;
  /// By a source, which answers a relay only once that holds all revocations and rights.
  bool has_been_answered = false;
  /// At a source: when it last had no input, or was starting, while the operator had the feed off
  /// air.
  std::optional<LocalTime> rested_at;
  /// Where the host's schedule has it.
  size_t place = 0;

 private:
  [[nodiscard]] bool has_right(LocalTime now, NodeId edge) const {
    // Until it has a date, this node has nothing of the feed to give away.
    return control_.rights().allows(edge, view.feed(), node.signed_date(now));
  }
  void report(Event event) override {
    event.fields.emplace_back("feed", view.feed());
    events_.report(std::move(event));
  }
  bool may_feed(LocalTime now, const Peer& peer) override { return control_.may_feed(now, peer); }
  [[nodiscard]] bool may_lead() const override { return control_.may_lead(); }

  Control& control_;
  EventSink& events_;
};

using OpenFeeds = std::map<std::string, std::unique_ptr<OpenFeed>, std::less<>>;

}  // namespace lockstep
