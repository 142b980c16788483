#pragma once

// A feed that a host has open: its Node, and what joins that to the host.

#include "core/control/control.h"
#include "core/host/downlinks.h"
#include "core/host/feed_dates.h"
#include "core/host/feed_view.h"
#include "core/host/host.h"
#include "core/host/latency_in_hand.h"
#include "core/node/node.h"

namespace lockstep {

class OpenFeed final : NodeHost {
 public:
  /// What all of a host's feeds have in common.
  struct Shared {
    const NodeSettings& settings;
    Links& links;
    Outbox& outbox;
    PathMeters& path_meters;
    const PeerFeeds& peer_feeds;
    const Control& control;
    const FeedDates& dates;
    Platform& platform;
  };

  struct Queued {
    Envelope envelope;
    /// Of the place that Downlinks keeps for what the message tells of its line.
    size_t note = 0;
  };

  OpenFeed(const Shared& shared, const FeedSettings& feed, FeedTag tag, const SecretSeed& seed,
           HeldSeat& seat, FrameOutput* output, LocalTime now)
      : view(shared.links, shared.outbox, shared.peer_feeds,
             std::bind_front(&OpenFeed::has_right, this), feed.name, tag),
        node(shared.settings, feed, view, shared.path_meters, seed, *this, seat, output, now),
        control_(shared.control),
        dates_(shared.dates),
        id_(feed_id(feed.name)),
        self_(shared.links.credentials().certificate.id()),
        platform_(shared.platform) {
    node.clock().set_rights(std::bind_front(&OpenFeed::has_right, this));
  }

  [[nodiscard]] FeedId id() const { return id_; }
  /// Whether it flows here, or would if it were not shed.
  [[nodiscard]] bool makes_work(LocalTime now) const {
    return taker.appetite.feed_bps > 0 || now < input_at + 3s;
  }

  /// From here on, what the feed sends and reports waits for end_job().
  void begin_job() { view.hold(); }
  void end_job(LocalTime now) {
    view.release(now);
    for (Event& event : events_) platform_.report(std::move(event));
    events_.clear();
  }

  FeedView view;
  Node node;
  /// For its next job.
  MessageQueue<Queued> messages;
  Downlinks::Taker taker;
  /// When an edge last asked for it, here or at a relay that looks to this one.
  LocalTime wanted_at = kLongAgo;
  /// At a source: when its encoder last sent anything.
  LocalTime input_at = kLongAgo;
  LatencyInHand latency;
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
    const std::optional<UtcTime> date = node.signed_date(now);
    const RightsIndex& rights = control_.rights();
    // A beacon that the host does not believe yet may be an old one, and gives no right by itself.
    return rights.allows(edge, view.feed(), date) &&
           (!date || dates_.bears_out(now, id_, *date) ||
            rights.allows(edge, view.feed(), dates_.best(now, id_)));
  }
  void report(Event event) override {
    event.fields.emplace_back("feed", view.feed());
    view.is_holding() ? events_.push_back(std::move(event)) : platform_.report(std::move(event));
  }
  [[nodiscard]] bool may_lead() const override {
    return control_.may_lead() && !taker.ration.is_shed;
  }
  bool may_begin(LocalTime now) override { return platform_.are_outputs_current(now); }
  [[nodiscard]] bool may_play(const Frame& frame) const override {
    return control_.rights().covers(self_, view.feed(), frame.capture_utc);
  }
  [[nodiscard]] std::optional<UtcTime> slate_given() const override {
    const auto slate = control_.decisions()->control(view.feed(), RecordKind::kSlateOn);
    return slate ? std::optional(slate->period.from) : std::nullopt;
  }

  const Control& control_;
  const FeedDates& dates_;
  FeedId id_;
  NodeId self_;
  Platform& platform_;
  std::vector<Event> events_;
};

using OpenFeeds = std::map<std::string, std::unique_ptr<OpenFeed>, std::less<>>;

}  // namespace lockstep
