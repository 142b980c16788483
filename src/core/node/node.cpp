#include "core/node/node.h"

#include "core/node/describe.h"
#include "core/node/message_budget.h"
#include "core/node/succession.h"
#include "core/node/troubles.h"

namespace lockstep {
namespace {

/// Feedback, probes and health all run on this one timer.
constexpr Duration kTick = 10ms;
constexpr Duration kSlowTick = 100ms;
constexpr Duration kLongestDrain = 10s;

SecretSeed part_of(const SecretSeed& seed, std::string_view part) {
  return keyed_digest(seed, bytes_of(part));
}

std::uint64_t number_from(const SecretSeed& seed, std::string_view part) {
  return SecretSource(part_of(seed, part)).next_number();
}

Word word_of(LocalTime arrived, const Peer& from, const Probe& probe) {
  return {
      from.id, from.role(), {probe.epoch, probe.beacon, probe.capture}, arrived - probe.heard_ago};
}

/// Of the offer that has just come from `server`.
Word word_of(LocalTime arrived, const Candidate& server) {
  const std::optional<Offer::Echo>& echo = server.offer.echo;
  return {server.id, server.role, server.offer.frontier,
          echo ? arrived - echo->held - server.path.round_trip() : kLongAgo};
}

/// Calls `handle` with the message's body, if that is well formed.
template <class Body>
void with_body(ByteView message, auto handle) {
  if (auto body = decode<Body>(message.subspan(1))) handle(*std::move(body));
}

}  // namespace

class Node::State final : FrameListener, RoutedListener, EventSink, FrameOutput {
 public:
  State(const NodeSettings& settings, const FeedSettings& feed, FeedLinks& links,
        const SecretSeed& seed, NodeHost& host, FrameOutput* output, LocalTime now);

 private:
  friend class Node;

  void peer_up(LocalTime now, const Peer& peer);
  void peer_down(LocalTime now, NodeId peer);
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                      ByteView message);
  void frame_verified(LocalTime now, const FramePtr& frame) override;
  void frame_rejected(LocalTime now, NodeId supplier) override;
  void frame_spoiled(LocalTime now) override { upstream_.frame_spoiled(now); }
  void handle_from_node(LocalTime now, const Sender& sender, ByteView message) override;
  void handle_from_source(LocalTime now, ByteView message) override;
  void report(Event event) override;
  bool output(const FramePtr& frame, LocalTime due, LocalTime latest) override;
  void lend_cues(std::vector<Cue> cues) override { output_->lend_cues(std::move(cues)); }
  std::vector<Cue> recall_cues() override;

  void handle_tree_message(LocalTime now, LocalTime arrived, const Peer& from, ByteView message);
  void handle_offer(LocalTime now, LocalTime arrived, const Peer& from, Offer offer);
  void advance(LocalTime now);
  void tick(LocalTime now);
  void slow_tick(LocalTime now);
  [[nodiscard]] NodeParts parts() const;
  [[nodiscard]] bool may_feed(LocalTime now, const Peer& peer) const;
  [[nodiscard]] NodeService* service_for(ByteView message) const;

  NodeHost& host_;
  FrameOutput* output_;
  std::string site_;
  std::map<Channel, NodeService*> services_;
  FreezeWatch freezes_;
  FeedLinks& links_;
  Feed feed_;
  TreeContext context_;
  Directory directory_;
  Scout scout_;
  Upstream upstream_;
  Downstream downstream_;
  Routes routes_;
  FeedClock clock_;
  std::optional<Playout> playout_;
  std::optional<Source> source_;
  Succession succession_;
  MessageBudget budget_;
  Troubles troubles_;

  LocalTime next_tick_;
  LocalTime next_slow_tick_;
  LocalTime drained_at_ = kNever;
  bool drained_ = false;
  std::uint64_t frames_rejected_ = 0;
};

Node::State::State(const NodeSettings& settings, const FeedSettings& feed, FeedLinks& links,
                   const SecretSeed& seed, NodeHost& host, FrameOutput* output, LocalTime now)
    : host_(host),
      output_(output),
      site_(links.credentials().certificate.role == Role::kEdge
                ? settings.site.value_or(links.credentials().certificate.name)
                : ""),
      freezes_(now),
      links_(links),
      feed_(links_, *this),
      context_{.links = links_,
               .feed = feed_,
               .clock = clock_,
               .events = *this,
               .random = Random(number_from(seed, "tree")),
               .self = links.credentials().certificate.id(),
               .role = links.credentials().certificate.role,
               .region = settings.region,
               .uplink_bps = settings.uplink_bps,
               .uplink_ceiling_bps = settings.uplink_bps,
               .downlink_bps = settings.downlink_bps,
               .on_demand = feed.on_demand},
      directory_(context_, settings.public_address),
      scout_(context_, directory_, settings.join, now),
      upstream_(context_, scout_, directory_, freezes_),
      downstream_(context_, directory_),
      routes_(context_, upstream_, directory_, *this),
      clock_({settings.region, settings.trusted_clock}, number_from(seed, "clock"), links_, routes_,
             *this),
      succession_(context_, clock_, directory_, upstream_, downstream_, routes_, source_),
      next_tick_(now),
      next_slow_tick_(now) {
  if (context_.role == Role::kEdge) {
    playout_.emplace(feed_, clock_, freezes_, context_.events, static_cast<FrameOutput&>(*this));
  } else if (context_.role == Role::kSource) {
    source_.emplace(
        SourceSettings{feed.latency, feed.encoder_delay, feed.packet_bytes, feed.standby}, context_,
        clock_, freezes_, now);
  }
}

void Node::State::report(Event event) {
  for (const auto& [channel, service] : services_) service->observe(event);
  host_.report(std::move(event));
}

bool Node::State::output(const FramePtr& frame, LocalTime due, LocalTime latest) {
  if (!output_->output(frame, due, latest)) return false;
  for (const auto& [channel, service] : services_) service->observe_frame(*frame);
  return true;
}

std::vector<Cue> Node::State::recall_cues() {
  std::vector<Cue> played = output_->recall_cues();
  for (const Cue& cue : played) {
    for (const auto& [channel, service] : services_) service->observe_frame(*cue.frame);
  }
  return played;
}

void Node::State::peer_up(LocalTime now, const Peer& peer) {
  directory_.note(now, peer);
  scout_.peer_up(now, peer);
  clock_.peer_up(now, peer);
}

void Node::State::peer_down(LocalTime /*now*/, NodeId peer) {
  budget_.forget(peer);
  downstream_.peer_down(peer);
  if (source_) source_->peer_down(peer);
}

NodeService* Node::State::service_for(ByteView message) const {
  const auto found = services_.find(channel_of(message[0]));
  return found == services_.end() ? nullptr : found->second;
}

bool Node::State::may_feed(LocalTime now, const Peer& peer) const {
  return context_.is_server() && host_.may_feed(now, peer);
}

void Node::State::handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path /*path*/,
                                 ByteView message) {
  if (!budget_.allow(arrived, from, message[0])) return;
  const Channel channel = channel_of(message[0]);
  if (static_cast<FeedMessage>(message[0]) == FeedMessage::kFeedback) {
    if (!may_feed(now, from)) return;
    with_body<Feedback>(message, [&](const Feedback& body) {
      downstream_.handle_feedback(now, arrived, from, body);
    });
  } else if (channel == Channel::kFeed) {
    upstream_.handle_feed_message(now, from.id, message);
    if (context_.is_server()) downstream_.note_news(arrived);
  } else if (channel == Channel::kTree) {
    handle_tree_message(now, arrived, from, message);
  } else if (channel == Channel::kClock) {
    clock_.handle_message(now, arrived, from, message);
  } else if (NodeService* service = service_for(message)) {
    service->handle_message(now, from, message);
  }
}

void Node::State::handle_tree_message(LocalTime now, LocalTime arrived, const Peer& from,
                                      ByteView message) {
  switch (static_cast<TreeMessage>(message[0])) {
    case TreeMessage::kProbe:
      if (!context_.is_server()) return;
      return with_body<Probe>(message, [&](const Probe& probe) {
        downstream_.handle_probe(now, arrived, from, probe);
        if (source_) source_->hear(now, word_of(arrived, from, probe));
      });
    case TreeMessage::kOffer:
      if (from.role() == Role::kEdge) return;
      return with_body<Offer>(
          message, [&](Offer offer) { handle_offer(now, arrived, from, std::move(offer)); });
    case TreeMessage::kShow:
      return with_body<FeedRecord>(
          message, [&](const FeedRecord& record) { succession_.handle_record(now, record); });
    case TreeMessage::kAskDirectory:
      return with_body<FeedTime>(
          message, [&](FeedTime version) { directory_.handle_request(now, from.id, version); });
    case TreeMessage::kDirectoryPage:
      return with_body<Signed<DirectoryPage>>(
          message, [&](const auto& page) { directory_.handle_page(page); });
    case TreeMessage::kUp:
      return routes_.handle_up(now, from, message.subspan(1));
    case TreeMessage::kDown:
      return routes_.handle_down(now, from, message.subspan(1));
    case TreeMessage::kRescue:
      if (!may_feed(now, from)) return;
      return with_body<RescueRequest>(message, [&](const RescueRequest& request) {
        downstream_.handle_rescue(now, from.id, request);
      });
    case TreeMessage::kAnnounce:
      return;
  }
}

void Node::State::handle_offer(LocalTime now, LocalTime arrived, const Peer& from, Offer offer) {
  succession_.handle_offer(now, from.id, offer);
  if (Candidate* candidate = scout_.handle_offer(now, arrived, from, std::move(offer))) {
    if (source_) source_->hear(now, word_of(arrived, *candidate));
    upstream_.handle_offer(now, *candidate);
  }
}

void Node::State::handle_from_node(LocalTime now, const Sender& sender, ByteView message) {
  const auto type = static_cast<TreeMessage>(message[0]);
  if (type == TreeMessage::kShow) {
    with_body<FeedRecord>(
        message, [&](const FeedRecord& record) { succession_.handle_record(now, record); });
  } else if (type == TreeMessage::kAnnounce) {
    with_body<Announcement>(message, [&](const Announcement& body) {
      directory_.handle_announcement(now, sender, body);
    });
  } else if (channel_of(message[0]) == Channel::kClock) {
    clock_.handle_from_node(now, sender, message);
  } else if (NodeService* service = service_for(message)) {
    service->handle_from_node(now, sender, message);
  }
}

void Node::State::handle_from_source(LocalTime now, ByteView message) {
  if (channel_of(message[0]) == Channel::kClock) {
    clock_.handle_from_source(now, message);
  } else if (NodeService* service = service_for(message)) {
    service->handle_from_source(now, message);
  }
}

void Node::State::frame_verified(LocalTime now, const FramePtr& frame) {
  upstream_.frame_verified(now);
  if (playout_) playout_->add(now, frame);
  if (source_) source_->handle_frame(frame);
}

void Node::State::frame_rejected(LocalTime now, NodeId supplier) {
  ++frames_rejected_;
  upstream_.frame_rejected(now, supplier);
}

void Node::State::advance(LocalTime now) {
  freezes_.note_awake(now);
  if (playout_) playout_->advance(now, upstream_.in_contact());
  if (source_ && source_->advance(now, host_.may_lead())) {
    succession_.enter_epoch(now);
  }
  if (now >= next_tick_) tick(now);
  clock_.advance(now);
  downstream_.send(now);
}

void Node::State::tick(LocalTime now) {
  next_tick_ = next_on_grid(now, kTick);
  upstream_.tick(now, downstream_.demand());
  if (context_.is_server()) downstream_.tick(now, upstream_.supply(now));
  if (now >= next_slow_tick_) slow_tick(now);
}

void Node::State::slow_tick(LocalTime now) {
  next_slow_tick_ = now + kSlowTick;
  succession_.tick(now);
  directory_.tick(now, routes_);
  routes_.forget_old(now);
  drained_ = downstream_.children().draining() &&
             (downstream_.children().served_count() == 0 || now >= drained_at_);
  troubles_.review(now, parts());
  for (const auto& [channel, service] : services_) service->tick(now);
}

NodeParts Node::State::parts() const {
  return {context_,
          scout_,
          upstream_,
          downstream_,
          playout_ ? &*playout_ : nullptr,
          source_ ? &*source_ : nullptr};
}

Node::Node(const NodeSettings& settings, const FeedSettings& feed, FeedLinks& links,
           const SecretSeed& seed, NodeHost& host, FrameOutput* output, LocalTime now)
    : state_(std::make_unique<State>(settings, feed, links, seed, host, output, now)) {}

Node::~Node() = default;

void Node::peer_up(LocalTime now, const Peer& peer) { state_->peer_up(now, peer); }

void Node::peer_down(LocalTime now, NodeId peer) { state_->peer_down(now, peer); }

void Node::handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                          ByteView message) {
  state_->handle_message(now, arrived, from, path, message);
}

void Node::observe(const Event& event) {
  for (const auto& [channel, service] : state_->services_) service->observe(event);
}

void Node::handle_date(LocalTime now, UtcTime date) {
  state_->clock_.handle_date(now, date);
  if (state_->source_) state_->source_->handle_date(now, date);
}

Framer& Node::input() { return state_->source_.value().input(); }

void Node::advance(LocalTime now) { state_->advance(now); }

LocalTime Node::next_wake() const {
  const State& state = *state_;
  // Probes wait for the tick: a wake-up costs more than all their work.
  return std::min({state.next_tick_, state.downstream_.next_wake(),
                   state.playout_ ? state.playout_->next_wake() : kNever,
                   state.source_ ? state.source_->next_wake() : kNever});
}

Duration Node::patience() const {
  // Batches pay most where each packet goes to many children. An edge's own tick bounds its wait.
  if (state_->playout_) return 2 * kTick;
  return std::clamp<Duration>(state_->downstream_.gathering(), 1ms, 3ms);
}

void Node::set_join(std::vector<Address> addresses) {
  state_->scout_.set_join(std::move(addresses));
}

void Node::set_public_address(const Address& address) {
  state_->directory_.set_public_address(address);
}

void Node::set_policy(const Policy& policy) { state_->context_.policy = policy; }

void Node::list_relay(LocalTime now, const Peer& relay, const Address& address) {
  state_->directory_.list(now, {relay.id, relay.role(), relay.region, address});
}

RateNeed Node::uplink_need() const {
  const Capacity& capacity = state_->downstream_.children().capacity();
  const double whole = capacity.uplink_bps();
  return {capacity.bare_load() * whole, capacity.comfortable_load(Role::kEdge, true) * whole};
}

RateNeed Node::downlink_need() const {
  const Beacon* beacon = state_->feed_.beacon();
  const double bps = beacon != nullptr ? beacon->bits_per_second : 0;
  return {1.15 * bps, 1.5 * bps};
}

void Node::set_uplink(RateShare share) {
  state_->context_.uplink_bps = share.bps;
  state_->context_.uplink_ceiling_bps = share.ceiling_bps;
}

void Node::set_downlink(RateShare share) { state_->context_.downlink_bps = share.bps; }

void Node::drain(LocalTime now) {
  state_->downstream_.drain();
  state_->drained_at_ = std::min(state_->drained_at_, now + kLongestDrain);
}

bool Node::drained() const { return state_->drained_; }

const std::string& Node::feed() const { return state_->links_.feed(); }

bool Node::is_wanted() const {
  return state_->downstream_.children().served_count() > 0 ||
         state_->downstream_.demand().need > 0ns;
}

std::optional<UtcTime> Node::signed_date(LocalTime now) const {
  const Beacon* beacon = state_->feed_.beacon();
  if (beacon == nullptr) return std::nullopt;
  return UtcTime{beacon->time.time_since_epoch() + beacon->utc_offset} +
         (now - state_->feed_.beacon_rose_at());
}

bool Node::has_fresh_beacon(LocalTime now) const {
  return now < state_->feed_.beacon_rose_at() + kSlowTick;
}

NodeStatus Node::status(LocalTime now) const {
  NodeStatus status = describe(now, state_->parts());
  status.site = state_->site_;
  status.frames_rejected = state_->frames_rejected_;
  status.troubles = state_->troubles_.current();
  return status;
}

void Node::attach(Channel channel, NodeService& service) { state_->services_[channel] = &service; }

Router& Node::router() { return state_->routes_; }

}  // namespace lockstep
