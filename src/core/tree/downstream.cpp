#include "core/tree/downstream.h"

namespace lockstep {
namespace {

/// Beacons cost bytes, and a parent normally brings each one first.
constexpr Duration kBeaconFromOthersAfter = 400ms;
constexpr Duration kGatheringPerChild = 200us;
/// Leaves time to send to 60 children within 5 ms of a packet's arrival.
constexpr Duration kUsualGathering = 3ms;
constexpr double kCourtesyShare = 0.1;
/// Of that share: what one change of address may need.
constexpr Duration kRescueDepth = 750ms;
constexpr Duration kTellEvery = 15ms;
/// Each costs a walk over the whole cache. An honest child sends one or two for each epoch.
constexpr size_t kMostReports = 6;

/// With hundreds of children, sending each frame in one piece halves the work.
Duration crowding(size_t children) {
  return std::clamp<Duration>(50us * (static_cast<int>(children) - 100), 0ms, 7ms);
}

}  // namespace

Downstream::Downstream(TreeContext& context, const Directory& directory)
    : context_(context),
      directory_(directory),
      children_(context, directory, supply_),
      uplink_(context) {}

void Downstream::handle_probe(LocalTime now, LocalTime arrived, const Peer& from,
                              const Probe& probe) {
  Watcher& watcher = watchers_[from.id];
  if (arrived < watcher.probed_at + 2ms) return;
  watcher = {from.role(), probe, arrived};
  context_.note_heard(arrived - probe.heard_ago);
  if (Child* child = children_.find(from.id)) {
    if (child->standby != probe.standby) child->ahead = 0;
    child->standby = probe.standby;
    child->regret = probe.regret;
  }
  const Millis16 held = to_millis16(std::chrono::floor<std::chrono::milliseconds>(now - arrived));
  send_offer(now, from.id, from.role(), probe, Offer::Echo{probe.number, held});
}

void Downstream::send_offer(LocalTime now, NodeId to, Role role, const Probe& probe,
                            std::optional<Offer::Echo> echo) {
  const Child* child = children_.find(to);
  const bool is_served = child != nullptr && child->is_served();
  const double load = children_.capacity().comfortable_load(role, is_served);
  Offer offer{.echo = echo,
              .frontier = context_.feed.frontier(),
              .standing = child != nullptr ? child->standing : Standing::kStranger,
              .ready = supply_.ready && !children_.draining(),
              .settled = supply_.settled,
              .spare = static_cast<std::uint16_t>(children_.spare_for(to, role)),
              .load_percent = static_cast<std::uint8_t>(std::min(255.0, std::ceil(100 * load))),
              .age = to_millis16(supply_.age),
              .path = supply_.path,
              .directory_version = directory_.version()};
  if (context_.clock.has_mapping()) offer.sent = context_.clock.to_feed(now);
  if (is_served && now > child->link.feedback_at() + kUnheardAfter) {
    offer.standing = Standing::kUnheard;
  }
  if (is_served && probe.wants_siblings) {
    offer.siblings = children_.siblings();
    offer.siblings->ahead = {child->standby, child->ahead};
  }

  const FeedRecord* record = context_.feed.record();
  if (record != nullptr && probe.epoch != record->epoch()) offer.charter = record->charter;
  const Duration lead = probe.use == Use::kParent ? 0ms : kBeaconFromOthersAfter;
  if (offer.charter || (record != nullptr && offer.frontier.beacon > probe.beacon + lead)) {
    offer.beacon = record->beacon;
  }

  Bytes message = encode(TreeMessage::kOffer, offer);
  if (probe.full_size && record != nullptr) {
    message.resize(std::max(message.size(), kParityHeadBytes + record->charter.body.symbol_bytes));
  }
  if (can_afford_offer(now, to, role, wire_bytes(message.size())))
    context_.links.send(now, to, message);
}

bool Downstream::can_afford_offer(LocalTime now, NodeId to, Role role, size_t bytes) {
  // Edges without a feed ask often, and answering them all could starve the feed that they wait
  // for.
  const Child* child = children_.find(to);
  if (role != Role::kEdge || (child != nullptr && child->is_served()) || !context_.uplink_bps) {
    return true;
  }
  courtesy_.refill(now, kCourtesyShare * *context_.uplink_bps, 200ms);
  if (courtesy_.bytes() <= 0) return false;
  courtesy_.spend(static_cast<double>(bytes));
  return true;
}

void Downstream::tell(LocalTime now, Child& child) {
  if (now < child.told_at + kTellEvery) return;
  child.told_at = now;
  child.has_news = false;
  const Frontier own = context_.feed.frontier();
  const Epoch known = child.link.knows(own.epoch) ? own.epoch : 0;
  send_offer(now, child.id, child.role, {.epoch = known, .beacon = own.beacon}, std::nullopt);
}

void Downstream::announce(LocalTime now) {
  for (const auto& [id, watcher] : watchers_) send_offer(now, id, watcher.role, {}, std::nullopt);
}

void Downstream::handle_feedback(LocalTime now, LocalTime arrived, const Peer& from,
                                 const Feedback& feedback) {
  if (context_.feed.record() == nullptr || !context_.clock.has_mapping()) return;
  if (feedback.reports.size() > kMostReports) return;
  Child* child = children_.handle_feedback(now, from, feedback);
  if (child == nullptr) return;
  if (child->has_news || child->link.is_owed()) note_news(arrived);
  if (child->has_news) tell(now, *child);
}

bool Downstream::can_afford_rescue(LocalTime now, Child& child) {
  if (!context_.uplink_bps) return true;
  // One child may take half of the common stock at once, but earns only its share of the rate.
  const double bps = kCourtesyShare * *context_.uplink_bps;
  const int sharers = std::max(2, static_cast<int>(children_.served_count()));
  rescues_.refill(now, bps, 2 * kRescueDepth);
  child.rescues.refill(now, bps / sharers, sharers * kRescueDepth);
  return rescues_.bytes() > 0 && child.rescues.bytes() > 0;
}

void Downstream::handle_rescue(LocalTime now, NodeId from, const RescueRequest& request) {
  Child* child = children_.find(from);
  if (child == nullptr || !child->is_served() || !can_afford_rescue(now, *child)) return;
  const LossReport& report = request.members;
  const Stream* stream = context_.feed.find(report.stream);
  if (stream == nullptr) return;
  const Seq first = unwrap(report.from, stream->end_seq());
  std::vector<Seq> members;
  read_losses(report, first, first + kMaxGroupSpan, members);
  std::erase_if(members, [&](Seq seq) { return stream->find(seq) == nullptr; });
  if (members.empty() || members.size() > kMaxGroupMembers) return;

  Bytes message = encode(FeedMessage::kParity, request.link_number);
  append_parity(message, *stream, members, request.row);
  if (context_.links.answer(message) && context_.uplink_bps) {
    const auto bytes = static_cast<double>(wire_bytes(message.size()));
    rescues_.spend(bytes);
    child->rescues.spend(bytes);
  }
}

Duration Downstream::gathering() const {
  const size_t served = children_.served_count();
  return std::min<Duration>(kGatheringPerChild * served, kUsualGathering) + crowding(served);
}

void Downstream::peer_down(NodeId peer) {
  children_.remove(peer);
  watchers_.erase(peer);
}

void Downstream::tick(LocalTime now, Supply supply) {
  supply_ = std::move(supply);
  if (context_.feed.record() == nullptr) return;
  if (now >= next_stocktaking_) {
    next_stocktaking_ = now + 100ms;
    children_.take_stock(now);
    gather_demand(now);
  }
  for (Child* child : children_.active()) {
    // Offers are lost too, so these are repeated for as long as they hold.
    const bool needs_repeating =
        child->is_served() &&
        (now > child->link.feedback_at() + kUnheardAfter || now < child->admitted_at + 50ms ||
         !child->link.knows(context_.feed.record()->epoch()));
    if (child->has_news || needs_repeating) tell(now, *child);
  }
}

void Downstream::gather_demand(LocalTime now) {
  // A child that cannot be served in time anyway must not make the hop above costly for nothing.
  const Duration available = context_.feed.beacon()->latency - supply_.age;
  demand_ = {};
  const auto require = [&](Duration need, Duration wish) {
    if (need > available) return;
    demand_ = {std::max(demand_.need, need), std::max({demand_.wish, need, wish})};
  };

  for (const Child* child : children_.served()) {
    require(child->link.service().terms.need, child->link.service().terms.wish);
  }
  std::erase_if(watchers_, [&](const auto& entry) { return now > entry.second.probed_at + 3s; });
  for (const auto& [id, watcher] : watchers_) {
    // Servers are often each other's standbys, and their needs would feed on each other.
    if (watcher.probe.use == Use::kStandby && watcher.role == Role::kEdge) {
      require(watcher.probe.need, watcher.probe.need);
    }
  }
  // Once for the wait, and once for the turn that reaches the last child.
  const Duration held = 2 * crowding(children_.served_count());
  demand_ = {demand_.need + held, demand_.wish + held};
}

}  // namespace lockstep
