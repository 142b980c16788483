#include "core/tree/scout.h"

namespace lockstep {
namespace {

constexpr size_t kEdgeCandidates = 7;
constexpr size_t kServerCandidates = 12;
constexpr size_t kNearCandidates = 4;
constexpr size_t kJoinAtOnce = 6;
/// An edge among so many relays leaves the source alone.
constexpr size_t kEnoughRelays = 5;
/// For the handshake and a few answers over a long path.
constexpr Duration kTrialPeriod = 1500ms;

}  // namespace

Scout::Scout(TreeContext& context, const Directory& directory, std::vector<Address> join,
             LocalTime now)
    : context_(context),
      directory_(directory),
      join_(std::move(join)),
      join_offset_(context.random.below(1U << 20U)),
      started_at_(now),
      sample_changed_at_(now) {}

Candidate* Scout::find(NodeId id) {
  const auto found = candidates_.find(id);
  return found == candidates_.end() ? nullptr : &found->second;
}

size_t Scout::room() const { return context_.is_server() ? kServerCandidates : kEdgeCandidates; }

bool Scout::is_essential(NodeId id, Role role) const {
  return id == context_.policy.pinned_to ||
         (role == Role::kSource &&
          (context_.is_server() || directory_.relay_count() < kEnoughRelays));
}

Candidate& Scout::add(LocalTime now, NodeId id, Role role, const std::string& region) {
  return candidates_.try_emplace(id, Candidate{id, role, {}, region, Use::kCandidate, false, now})
      .first->second;
}

void Scout::peer_up(LocalTime now, const Peer& peer) {
  if (peer.role() == Role::kEdge) return;
  if (Candidate* known = find(peer.id)) {
    // A restarted server counts from afresh, and has none of what it offered.
    known->offer = {};
    known->probed_at = kLongAgo;
    known->added_at = now;
  } else if (candidates_.size() < room() || is_essential(peer.id, peer.role())) {
    add(now, peer.id, peer.role(), peer.region);
  }
}

Candidate* Scout::handle_offer(LocalTime now, LocalTime arrived, const Peer& from, Offer offer) {
  Candidate* candidate = find(from.id);
  if (candidate == nullptr || offer.path.size() > kMaxDepth) return nullptr;
  const Frontier own = context_.feed.frontier();
  if (offer.echo) {
    std::optional<Duration> transit;
    if (offer.sent && context_.clock.has_mapping() && offer.frontier.epoch == own.epoch) {
      transit = context_.clock.to_feed(arrived) - *offer.sent;
    }
    candidate->path.answer(arrived, *offer.echo, transit);
    answered_at_ = candidate->answered_at = now;
    context_.note_heard(arrived - offer.echo->held - candidate->path.round_trip());
  }

  const Duration distance = offer.age + candidate->path.slow_transit() + 250ms;
  const Beacon* beacon = context_.feed.beacon();
  const bool capture_lags = beacon != nullptr && beacon->input == InputState::kReceiving &&
                            offer.frontier.capture + distance < own.capture &&
                            offer.sent > own.capture - distance;
  candidate->lagging = offer.frontier.epoch != own.epoch || capture_lags ||
                       offer.frontier.beacon + distance + 1s < own.beacon;
  const Frontier& furthest = candidate->furthest;
  if (offer.frontier.epoch != 0 &&
      (offer.frontier.epoch != furthest.epoch || offer.frontier.beacon > furthest.beacon))
    candidate->furthest = offer.frontier;
  candidate->name = from.name();
  candidate->region = from.region;
  candidate->offer = std::move(offer);
  candidate->heard_at = now;
  return candidate;
}

bool Scout::is_probe_due(LocalTime now, const Candidate& candidate,
                         std::optional<LocalTime> troubled_since) const {
  Duration interval = 1s;
  // Two sources that both lead must find that out soon.
  const bool is_rival = candidate.role == Role::kSource && context_.role == Role::kSource;
  if (candidate.use == Use::kStandby || is_rival) interval = 200ms;
  if (candidate.use == Use::kParent) interval = 100ms;
  const bool is_new = candidate.path.answers() < 4 && now < candidate.added_at + 2 * kTrialPeriod;
  const bool is_overdue = now > candidate.answered_at + 2 * interval + 50ms &&
                          now < candidate.answered_at + 2 * interval + 1s;
  if (troubled_since) {
    interval = now < *troubled_since + 2s ? (candidate.held ? 20ms : 50ms) : 100ms;
  }
  if (is_new || is_overdue) interval = std::min<Duration>(interval, candidate.held ? 30ms : 80ms);
  return now >= candidate.probed_at + interval;
}

void Scout::explore(LocalTime now, bool searching) {
  if (now < explored_at_ + (searching ? 30ms : 500ms)) return;
  explored_at_ = now;

  // A thousand edges that search at once would take up all of the source's uplink.
  const bool relays_answer = std::ranges::any_of(candidates_, [&](const auto& entry) {
    return entry.second.role == Role::kRelay && now < entry.second.answered_at + 500ms;
  });
  std::erase_if(candidates_, [&](const auto& entry) {
    const Candidate& candidate = entry.second;
    const bool is_gone = directory_.find(candidate.id) == nullptr;
    const bool is_spared_source = candidate.role == Role::kSource && candidate.offer.ready &&
                                  !is_essential(candidate.id, candidate.role) &&
                                  (!searching || relays_answer);
    return !candidate.held && (is_gone || is_spared_source);
  });
  const bool is_young = now < started_at_ + 10s;
  if (now > sample_changed_at_ + (searching ? 700ms : is_young ? 2s : 20s)) {
    sample_changed_at_ = now;
    if (directory_.servers().size() > room() + 1) drop_worst(now);
  }
  add_from_directory(now, searching && !relays_answer);

  for (const auto& [id, candidate] : candidates_) {
    if (const Router::Server* server = directory_.find(id)) {
      const bool urgent = searching || candidate.held || candidate.role == Role::kSource;
      context_.links.dial(now, server->address, urgent ? Urgency::kFeed : Urgency::kBackground);
    }
  }
  dial_join_addresses(now);
}

void Scout::add_from_directory(LocalTime now, bool wants_sources) {
  const std::vector<Router::Server>& servers = directory_.servers();
  if (servers.empty()) return;
  auto near = static_cast<size_t>(std::ranges::count(
      candidates_, context_.region, [](const auto& entry) { return entry.second.region; }));
  const size_t start = context_.random.below(servers.size());
  for (size_t step = 0; step < servers.size(); ++step) {
    const Router::Server& server = servers[(start + step) % servers.size()];
    if (server.id == context_.self || candidates_.contains(server.id)) continue;
    const bool is_near = server.region == context_.region;
    const bool is_wanted = server.role == Role::kRelay
                               ? candidates_.size() < room() || (is_near && near < kNearCandidates)
                               : wants_sources;
    if (is_wanted || is_essential(server.id, server.role)) {
      add(now, server.id, server.role, server.region);
      near += is_near ? 1 : 0;
    }
  }
  if (candidates_.size() > room() + 2) drop_worst(now);
}

void Scout::drop_worst(LocalTime now) {
  const auto badness = [&](const Candidate& candidate) {
    const bool is_useless = now > candidate.answered_at + 3s || candidate.offer.spare == 0;
    return candidate.path.round_trip() + (is_useless ? 1s : 0s);
  };
  const Candidate* worst = nullptr;
  for (const auto& [id, candidate] : candidates_) {
    if (candidate.held || is_essential(id, candidate.role) ||
        now < candidate.added_at + kTrialPeriod) {
      continue;
    }
    if (worst == nullptr || badness(candidate) > badness(*worst)) worst = &candidate;
  }
  if (worst != nullptr) candidates_.erase(NodeId{worst->id});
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
