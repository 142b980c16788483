#include "core/pull/scout.h"

#include <ranges>
#include <set>

namespace lockstep {
namespace {

constexpr size_t kEdgeSample = 7;
constexpr size_t kServerSample = 12;
constexpr size_t kNearServers = 4;
/// Of a sample, for relays that are not on the shortlist. They show whether some other region is
/// nearer, and are at hand if the listed ones fail.
constexpr size_t kRoomForUnlisted = 2;
constexpr size_t kJoinAtOnce = 6;
/// An edge among so many relays leaves the source alone.
constexpr size_t kEnoughRelays = 5;
constexpr size_t kListedForLoneEdge = 2;
/// For the handshake and a few answers over a long path.
constexpr Duration kTimeToAnswer = 1500ms;
/// Some feed probes a relay that is not in use once a second, and sooner if it does not answer.
constexpr Duration kHomeUnheard = 2500ms;

auto paths_to(auto& suppliers, NodeId id) {
  return std::ranges::subrange(suppliers.lower_bound({id, 0, 0}),
                               suppliers.upper_bound({id, UINT8_MAX, UINT8_MAX})) |
         std::views::values;
}

std::set<std::string> regions_of_relays(const auto& watched) {
  std::set<std::string> regions;
  for (const auto& [id, server] : watched) {
    if (server.role == Role::kRelay) regions.insert(server.region);
  }
  return regions;
}

}  // namespace

Scout::Scout(TreeContext& context, const Directory& directory, PathMeters& meters,
             std::vector<Address> join, LocalTime now)
    : context_(context),
      directory_(directory),
      meters_(meters),
      self_(Prober{stable_hash(context.links.feed())}),
      join_(std::move(join)),
      join_offset_(context.random.below(1U << 20U)),
      started_at_(now),
      sample_changed_at_(now) {}

Supplier* Scout::find(Path path) {
  const auto found = suppliers_.find(path);
  return found == suppliers_.end() ? nullptr : &found->second;
}

size_t Scout::room() const { return context_.is_server() ? kServerSample : kEdgeSample; }

size_t Scout::symbol_bytes() const {
  return context_.feed.has_epoch() ? context_.feed.signed_epoch().epoch_start.body.symbol_bytes : 0;
}

void Scout::read_meters() {
  const size_t bytes = symbol_bytes();
  for (auto& [path, supplier] : suppliers_) {
    if (const PathMeter* meter = meters_.find(path))
      supplier.meter.read(meter->reading(), self_, bytes);
  }
}

void Scout::write_meters() {
  for (const auto& [path, note] : answers_) meters_.of(path).add(self_, note);
  for (const auto& [path, note] : probes_) meters_.of(path).add(self_, note);
  answers_.clear();
  probes_.clear();
}

bool Scout::is_essential(NodeId id, Role role) const {
  // So short a list is a lone edge's, and has the sources for its reserve.
  const size_t listed = directory_.shortlist().size();
  const bool has_few_ways =
      directory_.relay_count() < kEnoughRelays || (listed > 0 && listed <= kListedForLoneEdge);
  return id == context_.policy.pinned_to ||
         (role == Role::kSource && (context_.is_server() || has_few_ways));
}

bool Scout::is_in_use(NodeId id) const {
  return std::ranges::any_of(paths_to(suppliers_, id), [](const Supplier& supplier) {
    return supplier.use != Use::kCandidate;
  });
}

void Scout::peer_up(LocalTime now, const Peer& peer) {
  if (peer.role() == Role::kEdge) return;
  if (watched_.contains(peer.id) || watched_.size() < room() ||
      is_essential(peer.id, peer.role())) {
    watched_[peer.id] = {peer.role(), peer.region, now};
    add_paths(peer.id);
  }
}

void Scout::peer_down(NodeId peer) {
  // If it comes back, it has none of what it offered.
  for (Supplier& supplier : paths_to(suppliers_, peer)) {
    supplier.offer = {.frontier = supplier.offer.frontier};
    supplier.meter.start_afresh();
    supplier.answered_at = supplier.probed_at = kLongAgo;
  }
}

void Scout::add_paths(NodeId id) {
  const Peer* peer = context_.links.find(id);
  if (peer == nullptr) return;
  for (const Path path : context_.links.paths(id)) {
    Supplier& supplier = suppliers_[path];
    supplier.path = path;
    supplier.role = peer->role();
    supplier.name = peer->name();
    supplier.region = peer->region;
    supplier.address = peer->address;
    supplier.costly =
        context_.links.lines().at(path.line).costly || peer->is_costly(path.peer_line);
  }
}

const Supplier* Scout::handle_offer(LocalTime now, LocalTime arrived, Path path, Offer offer) {
  Supplier* supplier = find(path);
  if (supplier == nullptr || offer.path.size() > kMaxDepth) return nullptr;
  if (offer.echo) {
    std::optional<Duration> transit;
    if (offer.sent && context_.clock.has_mapping() &&
        offer.frontier.epoch == context_.feed.frontier().epoch) {
      transit = context_.clock.to_feed(arrived) - *offer.sent;
    }
    if (auto note = supplier->meter.answer(arrived, *offer.echo, transit, symbol_bytes())) {
      note->is_timed = transit && context_.clock.locked(now);
      answers_.emplace_back(path, *note);
    }
    // It answers a probe from an earlier spell in the sample, so the path has no length yet.
    if (supplier->meter.answers() == 0) return nullptr;
    answered_at_ = supplier->answered_at = now;
    context_.note_heard(arrived - offer.echo->held - supplier->meter.round_trip());
  }
  supplier->offer = std::move(offer);
  return supplier;
}

bool Scout::explore(LocalTime now, bool searching) {
  if (now < explored_at_ + (searching ? 30ms : 500ms)) return false;
  explored_at_ = now;

  // A thousand edges that search at once would take up all of the source's uplink.
  const bool relays_answer = std::ranges::any_of(suppliers_, [&](const auto& entry) {
    const Supplier& server = entry.second;
    return server.role == Role::kRelay &&
           now < server.answered_at + (server.offer.room.turns_away ? 1500ms : 500ms);
  });
  const bool wants_sources = searching && !relays_answer;
  std::vector<NodeId> unwanted;
  for (const auto& [id, server] : watched_) {
    const bool is_spared = server.role == Role::kSource && !is_essential(id, server.role) &&
                           !wants_sources && now > server.since + kTimeToAnswer;
    if (is_spared || (directory_.find(id) == nullptr && !is_in_use(id))) unwanted.push_back(id);
  }
  for (const NodeId id : unwanted) drop(id);

  const bool is_young = now < started_at_ + 10s;
  if (now > sample_changed_at_ + (searching ? 700ms : is_young ? 2s : 20s)) {
    sample_changed_at_ = now;
    if (directory_.servers().size() > room() + 1) drop_worst(now);
  }
  find_home(now);
  add_from_shortlist(now);
  add_from_directory(now, wants_sources);

  for (const auto& [id, watched] : watched_) {
    add_paths(id);
    const bool urgent = searching || is_in_use(id) || watched.role == Role::kSource;
    directory_.dial(now, id, urgent ? Urgency::kFeed : Urgency::kBackground);
  }
  dial_join_addresses(now);
  return true;
}

size_t Scout::shortlisted_in_sample() const {
  return std::ranges::count_if(directory_.shortlist(),
                               [this](NodeId id) { return watched_.contains(id); });
}

bool Scout::was_just_dropped(LocalTime now, NodeId id) const {
  return id == dropped_.first && now < dropped_.second + kTimeToAnswer;
}

// Load plays no part. Edges that flee a full region would otherwise have more copies made, which
// would fill the next.
void Scout::find_home(LocalTime now) {
  Duration least = kForever;
  const RegionId before = home_;
  for (const auto& [path, relay] : suppliers_) {
    if (relay.role != Role::kRelay || relay.is_unheard(now, kHomeUnheard) || relay.offer.draining ||
        context_.policy.bans(relay.id()))
      continue;
    const RegionId region = region_of(relay.id(), relay.region);
    const Duration distance = relay.meter.distance() * (region == before ? 4 : 5);
    if (distance >= least) continue;
    least = distance;
    home_ = region;
  }
}

void Scout::add_from_shortlist(LocalTime now) {
  const std::vector<NodeId>& list = directory_.shortlist();
  if (list.empty()) return;
  size_t all = shortlisted_in_sample();
  auto near = static_cast<size_t>(std::ranges::count_if(watched_, [&](const auto& entry) {
    return region_of(entry.first, entry.second.region) == home_ &&
           directory_.shortlists(entry.first);
  }));
  const size_t start = context_.random.below(list.size());
  for (size_t step = 0; step < list.size(); ++step) {
    const Router::Server* relay = directory_.find(list[(start + step) % list.size()]);
    if (relay == nullptr || relay->id == context_.self || watched_.contains(relay->id) ||
        was_just_dropped(now, relay->id))
      continue;
    const bool is_near = region_of(relay->id, relay->region) == home_;
    if (all + kRoomForUnlisted >= room() && (!is_near || near >= kNearServers)) continue;
    watched_[relay->id] = {relay->role, relay->region, now};
    ++all;
    near += is_near ? 1 : 0;
  }
}

void Scout::add_from_directory(LocalTime now, bool wants_sources) {
  const std::vector<Router::Server>& servers = directory_.servers();
  if (servers.empty()) return;
  auto near = static_cast<size_t>(std::ranges::count(
      watched_, context_.region, [](const auto& entry) { return entry.second.region; }));
  // A backup must be at hand in another region than the main supplier's, whichever that is.
  std::set<std::string> regions = regions_of_relays(watched_);
  const size_t start = context_.random.below(servers.size());
  for (size_t step = 0; step < servers.size(); ++step) {
    const Router::Server& server = servers[(start + step) % servers.size()];
    if (server.id == context_.self || watched_.contains(server.id)) continue;
    if (was_just_dropped(now, server.id)) continue;
    const bool is_near = server.region == context_.region;
    const bool is_elsewhere = regions.size() < 2 && !regions.contains(server.region);
    const bool is_wanted =
        server.role == Role::kRelay
            ? watched_.size() < room() || (is_near && near < kNearServers) || is_elsewhere
            : wants_sources;
    if (is_wanted || is_essential(server.id, server.role)) {
      watched_[server.id] = {server.role, server.region, now};
      near += is_near ? 1 : 0;
      if (server.role == Role::kRelay) regions.insert(server.region);
    }
  }
  if (watched_.size() > room() + 2) drop_worst(now);
}

void Scout::drop(NodeId id) {
  if (std::ranges::any_of(paths_to(suppliers_, id),
                          [](const Supplier& supplier) { return supplier.use == Use::kMain; })) {
    return;
  }
  watched_.erase(id);
  std::erase_if(suppliers_, [id](const auto& entry) { return entry.first.peer == id; });
}

void Scout::drop_worst(LocalTime now) {
  std::optional<NodeId> worst;
  Duration worst_distance{-1};
  const bool keeps_listed = shortlisted_in_sample() + kRoomForUnlisted <= room();
  for (const auto& [id, server] : watched_) {
    if (is_in_use(id) || is_essential(id, server.role) || now < server.since + kTimeToAnswer ||
        (keeps_listed && directory_.shortlists(id))) {
      continue;
    }
    Duration distance = kForever;
    for (const Supplier& supplier : paths_to(suppliers_, id)) {
      const bool is_useless = supplier.is_unheard(now, 3s) || supplier.offer.room.spare == 0;
      distance = std::min(distance, supplier.meter.distance() + (is_useless ? 1s : 0s));
    }
    if (distance > worst_distance) {
      worst = id;
      worst_distance = distance;
    }
  }
  if (!worst) return;
  drop(*worst);
  dropped_ = {*worst, now};
}

void Scout::dial_join_addresses(LocalTime now) {
  // With nobody in reach, any of them will do; otherwise only those that the list lacks are news.
  const bool is_lost = now > answered_at_ + 1s || directory_.version() == FeedTime{};
  const auto turn = static_cast<size_t>((now - started_at_) / 2s);
  for (size_t step = 0; step < std::min(join_.size(), kJoinAtOnce); ++step) {
    const Address& address = join_[(join_offset_ + (turn * kJoinAtOnce) + step) % join_.size()];
    const auto& servers = directory_.servers();
    if (is_lost || std::ranges::find(servers, address, &Router::Server::address) == servers.end()) {
      context_.links.dial(now, address, is_lost ? Urgency::kFeed : Urgency::kBackground);
    }
  }
}

}  // namespace lockstep
