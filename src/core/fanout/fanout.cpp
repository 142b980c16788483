#include "core/fanout/fanout.h"

#include "core/base/prefetch.h"

namespace lockstep {
namespace {

constexpr double kCourtesyShare = 0.1;
/// Each costs a walk over the whole cache. An honest child sends one or two for each epoch.
constexpr size_t kMostReports = 6;
/// Until then a child's link numbers carry on, should it come back.
constexpr Duration kForgetAfter = 5s;
constexpr Duration kAnnouncementEvery = 60ms;
/// Every third.
constexpr Duration kBeaconsOnAShortLine = 280ms;
constexpr Duration kStocktakingEvery = 250ms;
/// At each stocktaking. The clock's answers to a large set come in rounds, up to half a minute
/// apart.
constexpr double kRoutedFading = 0.995;
constexpr Duration kPatiencePerChild = 200us;
constexpr Duration kPatienceWithoutSlack = 2ms;
/// Each divides the node's tick.
constexpr std::array<Duration, 2> kPatiencesWithSlack{5ms, 10ms};
/// Half of the longest round trip on earth, and margins.
constexpr Duration kFarthestChild = 260ms;
/// A few frames, or each would count as a peak.
constexpr Duration kLeastSlack = 50ms;
/// A process that has run for so long since a freeze is well again.
constexpr Duration kLongestThaw = 500ms;
/// A server that subscribes orders every 40 ms at the least.
constexpr Duration kHushedAfter = 60ms;

constexpr Duration kNewHolderFor = 8s;
constexpr Duration kNearEnough = 20ms;
constexpr int kRoundTripsToMove = 4;
/// A relay probes a source that it does not draw from at least once a second.
constexpr Duration kBidLasts = 1200ms;

bool is_relay_in_need(const Child& child) {
  return child.role() == Role::kRelay && child.terms().stands_in;
}

/// What an order can change that calls for seating at once.
auto claim_of(const Child& child) {
  return std::tuple(child.has_order(), child.is_subscribed(), is_relay_in_need(child));
}

}  // namespace

Fanout::Fanout(TreeContext& context, const Directory& directory)
    : context_(context),
      directory_(directory),
      seats_(context.links.lines().size(), Seating(context)) {}

void Fanout::handle_probe(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                          const Probe& probe, bool may_feed) {
  Watchers::Watcher* watcher = watchers_.handle_probe(arrived, path, from.role(), probe);
  if (watcher == nullptr) return;
  watcher->may_feed = may_feed;
  if (const auto child = children_.find(path); child != children_.end()) {
    child->second->set_dead_end(probe.is_dead_end);
    // The offer must not send one that is back elsewhere.
    if (child->second->is_hushed()) seat_children(now);
  }
  context_.note_heard(arrived - probe.heard_ago);
  const Millis16 held = to_millis16(std::chrono::floor<std::chrono::milliseconds>(now - arrived));
  send_offer(now, path, *watcher, Offer::Echo{probe.number, held});
}

void Fanout::send_offer(LocalTime now, Path path, const Watchers::Watcher& watcher,
                        std::optional<Offer::Echo> echo) {
  const auto found = children_.find(path);
  const Child* child = found != children_.end() ? found->second.get() : nullptr;
  Offer offer{.echo = echo,
              .frontier = context_.feed.frontier(),
              .ready = supply_.ready && watcher.may_feed,
              .draining = draining_,
              .room = seats_.at(path.line).room_for(watcher.role, child),
              .age = to_millis16(supply_.age),
              .usual_age = to_millis16(supply_.usual_age),
              .repaired_age = to_millis16(supply_.repaired_age),
              .capture_lag = to_millis16(supply_.capture_lag),
              .narrowest_kbps = static_cast<std::uint32_t>(
                  std::min<double>(supply_.narrowest_kbps, seats_.at(path.line).bps_each() / 1e3)),
              .path = supply_.path,
              .directory_version = directory_.version(),
              .gives_way = supply_.gives_way ||
                           (child != nullptr && seats_.at(path.line).gives_way(now, *child)),
              .allows_rest = true};
  if (context_.role == Role::kSource) name_first_copy(now, path, offer);
  watchers_.describe_rivals(path, watcher, offer.room);
  if (context_.on_demand) offer.room.takers = watchers_.takers_with(watcher);
  if (context_.clock.has_mapping()) offer.sent = context_.clock.to_feed(now);

  const Probe& probe = watcher.probe;
  const SignedEpoch* signed_epoch =
      context_.feed.has_epoch() ? &context_.feed.signed_epoch() : nullptr;
  if (signed_epoch != nullptr && probe.epoch != signed_epoch->epoch())
    offer.epoch_start = signed_epoch->epoch_start;
  if (signed_epoch != nullptr && (offer.epoch_start || is_beacon_due(now, path, watcher))) {
    watchers_.note_beacon(now, path);
    offer.beacon = signed_epoch->beacon;
  }

  Bytes message = encode_message(TreeMessage::kOffer, offer);
  if (echo && probe.full_size && signed_epoch != nullptr) {
    message.resize(
        std::max(message.size(), kParityHeadBytes + signed_epoch->epoch_start.body.symbol_bytes));
  }
  const bool is_owed = watcher.role != Role::kEdge || (child != nullptr && child->is_subscribed());
  if (is_owed || can_afford_offer(now, path, wire_bytes(message.size()))) {
    context_.links.send(now, path, message);
  }
}

bool Fanout::is_beacon_due(LocalTime now, Path path, const Watchers::Watcher& watcher) const {
  const Beacon& beacon = context_.feed.beacon();
  // Beacons can take a fifth of a thin line. But votes hang on them while the sources are apart.
  const bool can_wait = seats_.at(path.line).spares_beacons() && watcher.role != Role::kSource &&
                        !beacon.is_apart && now < watcher.beacon_sent_at + kBeaconsOnAShortLine;
  return !can_wait && beacon.time > watcher.probe.beacon + lead_for_beacon(watcher.probe.use);
}

// Every node's frames, and the standby's news of a failure, take the way of the first copy. So a
// much nearer relay is offered its seat, and the holder is sent to that one. The move can cost
// frames, so it is made only as a feed begins to flow.
void Fanout::name_first_copy(LocalTime now, Path asker, Offer& offer) const {
  const Seating& seats = seats_.at(asker.line);
  const auto first = seats.first_copy() ? children_.find(*seats.first_copy()) : children_.end();
  if (first == children_.end()) return;
  const Child& holder = *first->second;
  const Duration round_trip = holder.terms().round_trip;
  if (now > holder.senior_since() + kNewHolderFor ||
      context_.feed.beacon().latency < kRoundTripsToMove * round_trip ||
      (asker == holder.path() ? seats.room_for(Role::kRelay, nullptr) : offer.room).spare > 0)
    return;
  std::optional<NodeId> nearest;
  Duration to_beat = (round_trip * 2 / 3) - kNearEnough;
  for (const auto& [path, watcher] : watchers_.all()) {
    if (!watcher.probe.bid || *watcher.probe.bid >= to_beat || watcher.role != Role::kRelay ||
        now > watcher.probed_at + kBidLasts)
      continue;
    const auto child = children_.find(path);
    if (child != children_.end() && child->second->is(Child::Place::kMember)) continue;
    to_beat = *watcher.probe.bid;
    nearest = path.peer;
  }
  if (nearest == asker.peer) {
    offer.room.spare = 1;
  } else {
    offer.first_copy = nearest;
  }
}

bool Fanout::can_afford_offer(LocalTime now, Path path, size_t bytes) {
  // Edges without a feed ask often, and answering them all could starve the feed that they wait
  // for. But where time is what is short, a probe that is not answered only brings more.
  const std::optional<double> bps = seats_.at(path.line).bits_per_second();
  if (!bps || seats_.at(path.line).is_bound_by_processor()) return true;
  courtesy_.refill(now, kCourtesyShare * *bps, 200ms);
  if (courtesy_.bytes() <= 0) return false;
  courtesy_.spend(static_cast<double>(bytes));
  return true;
}

void Fanout::announce(LocalTime now) {
  announced_at_ = next_announcement_ = now;
  for (const auto& [path, watcher] : watchers_.all()) send_offer(now, path, watcher, std::nullopt);
}

void Fanout::handle_order(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                          const Order& order) {
  if (!context_.feed.has_epoch() || !context_.clock.has_mapping()) return;
  if (order.reports.size() > kMostReports) return;
  std::unique_ptr<Child>& place = children_[path];
  if (!place) place = std::make_unique<Child>(path, from.role(), order);
  Child& child = *place;
  prefetch(child);
  const auto before = claim_of(child);
  std::optional<PathDelivery> delivery = child.handle_order(
      now, context_.clock.to_feed(arrived), context_.links.address_of(path), context_.feed, order);
  if (delivery) delivery->voices = voices_of(child);
  if (delivery && delivery->voices > 0) seats_.at(path.line).deliveries().push_back(*delivery);
  if (before != claim_of(child) || child.is_hushed()) next_seating_ = kLongAgo;
  if (known_to_all_ && !child.knows(*known_to_all_)) known_to_all_.reset();
  next_wake_ = std::min(next_wake_, turn_for(child.next_wake(), arrived));
}

int Fanout::voices_of(const Child& child) const {
  // The edges that ask a relay for a few symbols are mostly those with thin lines of their own. At
  // a source, its relays would gainsay them.
  if (child.role() == Role::kEdge)
    return child.is_subscribed() || child.terms().stands_in || context_.leading ? 1 : 0;
  // A server's own line is seldom thin. It can add up several of ours only if it is told of them.
  return seats_.size() > 1 ? kVoicesForALimit : kVoicesForALimit - 1;
}

void Fanout::peer_down(LocalTime now, NodeId peer) {
  watchers_.forget(peer);
  for (const Path path : possible_paths(peer)) {
    if (children_.erase(path) == 0) continue;
    // Thousands may go at once, so the rest are seated afresh only before the next turn.
    next_seating_ = kLongAgo;
    next_wake_ = now;
  }
}

void Fanout::tick(LocalTime now, Supply supply) {
  supply_ = std::move(supply);
  if (!context_.feed.has_epoch()) return;
  context_.is_dead_end = is_dead_end(now);
  if (now >= next_stocktaking_) {
    next_stocktaking_ = now + kStocktakingEvery;
    const auto routed = context_.routed_bytes - routed_bytes_;
    routed_bytes_ = context_.routed_bytes;
    routed_bps_ = std::max(kRoutedFading * routed_bps_,
                           8 * static_cast<double>(routed) / to_seconds(kStocktakingEvery));
    for (Seating& seats : seats_) seats.set_routed_bps(routed_bps_);
    watchers_.take_stock(now);
    gather_demand();
  }
  repeat_announcement(now);
}

bool Fanout::is_dead_end(LocalTime now) const {
  // A process that stands still for longer than it runs holds up all that it passes on.
  const auto [began, ended] = context_.freeze;
  if (now < ended + std::min(ended - began, kLongestThaw)) return true;
  if (std::ranges::any_of(seats_, &Seating::starves_first_copy)) return true;
  // A source would otherwise give every feed's seat to its nearest relay, however full that is.
  if (context_.role == Role::kRelay && std::ranges::all_of(seats_, &Seating::is_crowded_out))
    return true;
  return std::ranges::all_of(seats_, &Seating::is_empty) &&
         (keeps_relay_waiting_ || !watchers_.is_counted_on(now, context_.links));
}

// The announcement of a new epoch can be lost, and its symbols are no use without the epoch start.
void Fanout::repeat_announcement(LocalTime now) {
  const Epoch epoch = context_.feed.signed_epoch().epoch();
  if (now < next_announcement_ || std::exchange(known_to_all_, epoch) == epoch) return;
  // The answer takes a round trip, in which a copy at every tick would crowd out the backlog.
  next_announcement_ = now + std::min<Duration>(now - announced_at_, kAnnouncementEvery);
  for (const auto& [path, child] : children_) {
    if (!child->is_subscribed() || child->knows(epoch)) continue;
    known_to_all_.reset();
    if (const auto watcher = watchers_.all().find(path); watcher != watchers_.all().end()) {
      send_offer(now, path, watcher->second, std::nullopt);
    }
  }
}

bool Fanout::is_hushed(LocalTime now, NodeId server) const {
  const Peer* peer = context_.links.find(server);
  return peer != nullptr && now > peer->last_heard + kHushedAfter;
}

Seating::Position Fanout::position(LocalTime now) const {
  using enum Seating::Position;
  if (!context_.leading)
    return context_.role == Role::kSource && supply_.path.size() > 2 ? kBelowRelay : kOrdinary;
  bool is_any_hushed = false;
  bool is_any_in_need = false;
  for (const auto& [path, child] : children_) {
    if (child->role() != Role::kRelay || child->is_out_of_reach(now)) continue;
    if (child->is_subscribed() && !child->is_hushed()) return kOrdinary;
    is_any_hushed |= child->is_hushed();
    is_any_in_need |= is_relay_in_need(*child);
  }
  return is_any_hushed && !is_any_in_need ? kOrdinary : kWithoutWayOut;
}

void Fanout::seat_children(LocalTime now) {
  next_seating_ = now + 100ms;
  erase_if(children_,
           [now](const auto& entry) { return now > entry.second->ordered_at() + kForgetAfter; });
  std::vector<std::vector<Child*>> by_line(seats_.size());
  Duration least_gathering = kForever;
  int count = 0;
  hushes_.clear();
  for (auto& [path, child] : children_) {
    child->lapse(now);
    const bool is_watched = child->role() != Role::kEdge && child->is_subscribed();
    child->set_hushed(is_watched && is_hushed(now, path.peer));
    if (is_watched) hushes_.emplace_back(path.peer, child->is_hushed());
    if (!child->has_order()) continue;
    by_line.at(path.line).push_back(child.get());
    least_gathering = std::min<Duration>(least_gathering, child->terms().gathering);
    ++count;
  }
  const Seating::Position own = position(now);
  for (size_t line = 0; line < seats_.size(); ++line) seats_[line].seat(now, by_line[line], own);
  keeps_relay_waiting_ = std::ranges::any_of(seats_, &Seating::keeps_relay_waiting);
  patience_ = std::min<Duration>(count * kPatiencePerChild, kPatienceWithoutSlack);
  for (const Duration longer : kPatiencesWithSlack) {
    if (3 * longer <= least_gathering) patience_ = longer;
  }
}

LocalTime Fanout::turn_for(LocalTime due, LocalTime known) const {
  if (patience_ <= kPatienceWithoutSlack) return std::max(due, known + patience_);
  // With slack, turns lie on a grid, and so share the tick's wake-up.
  return next_on_grid(std::max(due - 1ns, known), patience_);
}

void Fanout::set_ceilings(LocalTime now, LineIndex line, const std::optional<Ceilings>& ceilings) {
  const auto has_changed = [&](const auto& was) { return is_hushed(now, was.first) != was.second; };
  if (seats_[line].set_ceilings(ceilings) ||
      (ceilings && std::ranges::any_of(hushes_, has_changed)))
    seat_children(now);
  if (line == 0)
    context_.uplink_bps = ceilings ? std::optional(std::max(ceilings->needed, 0.0)) : std::nullopt;
}

std::optional<SendTurn> Fanout::begin_turn(LocalTime now) {
  next_wake_ = kNever;
  if (now >= next_seating_) seat_children(now);
  if (children_.empty() || !context_.clock.has_mapping()) return std::nullopt;

  const FeedTime feed_now = context_.clock.to_feed(now);
  const Duration slack = context_.feed.beacon().latency - supply_.age - demand_.last;
  const Peak peak =
      peak_rate_.measure(feed_now, context_.feed.streams().back(), std::max(slack, kLeastSlack));
  return SendTurn{context_.links, counters_, now, feed_now, supply_.age, peak};
}

void Fanout::end_turn(LocalTime now) {
  next_wake_ = next_seating_;
  for (const Seating& seats : seats_) next_wake_ = std::min(next_wake_, seats.next_wake(now));
  next_wake_ = turn_for(next_wake_, now);
}

std::vector<const Child*> Fanout::subscribers() const {
  std::vector<const Child*> found;
  for (const auto& [path, child] : children_) {
    if (child->is_subscribed()) found.push_back(child.get());
  }
  return found;
}

bool Fanout::leaves_out(LocalTime now, Path path) const {
  if (!seats_.at(path.line).is_bound_by_processor() || !seats_.at(path.line).is_overloaded())
    return false;
  const auto found = children_.find(path);
  return found == children_.end() || found->second->is_waiting(now);
}

bool Fanout::is_serving() const {
  return is_flowing_ &&
         std::ranges::any_of(seats_, [](const Seating& seats) { return seats.load().all > 0; });
}

void Fanout::gather_demand() {
  const Duration latency = context_.feed.beacon().latency;
  // A child's word is unsigned, and the hop above pays for it in parity. So it counts only as far
  // as distance can explain it.
  const Duration most = std::max(kFarthestChild, latency * 2 / 5);
  demand_ = {};
  const auto require = [&](Duration last, Duration reserve) {
    // One that cannot be served in time anyway must not make the hop above costly for nothing.
    if (last > latency - supply_.usual_age + kReportDelay) return;
    demand_.last = std::max(demand_.last, std::min(last, most));
    demand_.reserve = std::max(demand_.reserve, reserve);
  };
  const std::vector<const Child*> all = subscribers();
  size_t firm = 0;
  for (const Child* child : all) {
    require(child->terms().last_lead, child->terms().reserve_lead);
    firm += child->terms().reserve_is_firm ? 1 : 0;
  }
  // A firm reserve costs the hop above up to half a feed, which is too much for one child's word.
  demand_.reserve_is_firm = firm > std::max<size_t>(all.size() / 2, 1);
  for (const auto& [path, watcher] : watchers_.all()) {
    // Servers are often each other's backups, and their needs would feed on each other.
    if (watcher.probe.use == Use::kFirstBackup && watcher.role == Role::kEdge) {
      require(watcher.probe.last_lead, {});
    }
  }
}

}  // namespace lockstep
