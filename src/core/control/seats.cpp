#include "core/control/seats.h"

#include "core/control/fact_keys.h"

namespace lockstep {
namespace {

constexpr Duration kAskAgain = 2s;
/// Longer than a restart, so that seats do not wander.
constexpr Duration kLongSilence = 30s;
constexpr Duration kFirstLinks = 10s;

Seats::Proposal proposal_for(std::vector<Keeper> keepers, std::vector<Candidacy> candidacies) {
  return {
      {.summary = "the log is kept by " + names_of(keepers), .candidacies = std::move(candidacies)},
      {std::move(keepers)}};
}

}  // namespace

Seats::Proposal seat_first_of(std::span<const std::pair<Keeper, Candidacy>> candidates) {
  std::vector<Keeper> keepers;
  std::vector<Candidacy> candidacies;
  for (const auto& [keeper, candidacy] : candidates | std::views::take(3)) {
    if (keepers.empty() || candidates.size() >= 3) keepers.push_back(keeper);
    if (keeper.has_key()) candidacies.push_back(candidacy);
  }
  return proposal_for(std::move(keepers), std::move(candidacies));
}

bool Seats::handle_letter(const Peer& from, Letter kind, ByteView body) {
  if (kind == Letter::kAskCandidacy) {
    known_[from.id].wants_ours = true;
    return false;
  }
  const auto read = decode_body<std::tuple<Candidacy, std::vector<AdmittedServer>>>(body);
  if (!read) return false;
  const auto& [candidacy, servers] = *read;
  if (candidacy.certificate.name != from.name() ||
      !candidacy.is_genuine(around_.links.credentials().authority)) {
    return false;
  }
  known_[from.id].candidacy = candidacy;
  bool is_news = voter_.note_server({from.role(), from.name()});
  for (const AdmittedServer& server : servers)
    is_news |= is_valid_name(server.name) && voter_.note_server(server);
  return !std::exchange(is_informed_, true) || is_news;
}

bool Seats::holds_nothing(const std::string& server) const {
  if (server == around_.own().name || std::ranges::count(log_.keepers(), server, &Keeper::name) > 0)
    return false;
  if (voter_.is_founder()) return !heard_in_generation_.contains(node_id(server));
  return is_informed_ && std::ranges::count(voter_.servers(), server, &AdmittedServer::name) == 0;
}

void Seats::note_live_servers(LocalTime now) {
  for (const Peer* peer : around_.live_servers(now)) {
    voter_.note_server({peer->role(), peer->name()});
    heard_in_generation_.insert(peer->id);
  }
}

void Seats::note_generation(LocalTime now) {
  voter_.note_generation();
  heard_in_generation_.clear();
  note_live_servers(now);
}

void Seats::advance(LocalTime now) {
  for (auto& [peer, known] : known_) {
    const auto own = known.wants_ours ? voter_.candidacy() : std::nullopt;
    if (!own) continue;
    known.wants_ours = false;
    around_.courier.send(now, peer, Letter::kCandidacy, *own, voter_.servers());
  }
}

bool Seats::gather(LocalTime now) {
  bool has_all = true;
  for (const Peer* peer : around_.live_servers(now)) {
    Known& known = known_[peer->id];
    if (known.candidacy && known.candidacy->certificate.issued >= peer->certificate.issued)
      continue;
    has_all = false;
    if (now < known.asked_at + kAskAgain) continue;
    known.asked_at = now;
    around_.courier.send(now, peer->id, Letter::kAskCandidacy);
  }
  return has_all;
}

std::vector<std::pair<Keeper, Candidacy>> Seats::candidates(LocalTime now) {
  std::vector<std::pair<Keeper, Candidacy>> found;
  if (const std::optional<Candidacy> own = voter_.candidacy())
    found.emplace_back(own->keeper(), *own);
  // Sources share a venue and relays a region, and either may fail together.
  std::multimap<std::pair<bool, int>, const Peer*> ranked;
  std::map<std::pair<Role, std::string>, int> in_region;
  for (const Peer* peer : around_.live_servers(now)) {
    if (!known_[peer->id].candidacy) continue;
    ranked.insert(
        {{peer->role() == Role::kSource, in_region[{peer->role(), peer->region}]++}, peer});
  }
  for (const auto& [rank, peer] : ranked) {
    const Candidacy& candidacy = *known_[peer->id].candidacy;
    const Keeper keeper = candidacy.keeper(peer->address);
    if (!has_left(keeper, around_.revocations, log_.facts())) found.emplace_back(keeper, candidacy);
  }
  return found;
}

bool Seats::is_own(const Keeper& keeper) const {
  return keeper.name == around_.own().name && keeper.voting_key == voter_.voting_key();
}

std::vector<ControlRecord> Seats::revocations_of_keepers() const {
  std::vector<ControlRecord> revocations;
  for (const Keeper& keeper : log_.keepers()) {
    if (const ControlRecord* revocation = around_.revocations.find(keeper.name))
      revocations.push_back(*revocation);
  }
  return revocations;
}

bool Seats::are_vacant(LocalTime now) const {
  const std::vector<Keeper>& keepers = log_.keepers();
  if (keepers.empty()) return true;
  if (keepers.size() == 1 && keepers.front().name == around_.own().name)
    return !is_own(keepers.front());
  // A keeper that has a new key since the revocation still votes.
  const std::vector<const Peer*> live = around_.live_servers(now);
  const auto is_here = [&](const Keeper& keeper) {
    return is_own(keeper) || std::ranges::count(live, keeper.id(), &Peer::id) > 0;
  };
  return are_mostly_revoked(keepers, revocations_of_keepers()) &&
         std::cmp_less(std::ranges::count_if(keepers, is_here), majority_of(keepers.size()));
}

std::set<AdmittedServer> Seats::unplanned_servers() const {
  std::set<AdmittedServer> servers;
  std::map<std::string, Role> roles;
  for (const auto* list : {&voter_.servers(), &std::as_const(around_.admitted)}) {
    for (const AdmittedServer& server : *list) {
      if (!holds_nothing(server.name)) roles[server.name] = server.role;
    }
  }
  for (const Peer* peer : around_.links.peers())
    roles[std::string(key_name(peer->name()))] = peer->role();
  roles[std::string(key_name(around_.own().name))] = around_.own().role;
  for (const auto& [name, role] : roles) {
    if (role != Role::kEdge) servers.insert({role, name});
  }
  return servers;
}

std::vector<Keeper> Seats::witnesses(LocalTime now) const {
  const bool is_kept = !are_vacant(now);
  if (is_kept && log_.keepers().size() > 1) return log_.keepers();
  std::set<AdmittedServer> servers;
  for (const auto& [key, value] : log_.facts().under(fact::kHost)) {
    const Role role = unpack<HostFact>(*value).value_or(HostFact{}).role;
    if (role != Role::kEdge) servers.insert({role, std::string(fact::word(key, 2))});
  }
  // Until there are keepers the plan is only a file's, which may be from before the other servers.
  const bool is_planned = servers.size() > (log_.keepers().empty() ? 1U : 0U);
  if (!is_planned) servers.merge(unplanned_servers());
  std::erase_if(servers, [this](const AdmittedServer& server) {
    return around_.revocations.find(server.name) != nullptr &&
           around_.links.find(node_id(server.name)) == nullptr && server.name != around_.own().name;
  });
  // Sources come first.
  std::vector<Keeper> all;
  for (const AdmittedServer& server : servers) all.push_back({server.name});
  if (all.empty()) all.push_back({around_.own().name});
  if (is_kept || !is_planned || all.size() < 3) return all;
  // Relays run all through a tournament, and a source may not.
  const auto sources = std::ranges::count(servers, Role::kSource, &AdmittedServer::role);
  const auto second = std::clamp(sources, std::ptrdiff_t{1}, std::ssize(all) - 2);
  return {all.front(), all[second], all[second + 1]};
}

std::vector<Keeper> Seats::awaited(LocalTime now,
                                   const std::function<bool(const Keeper&)>& has_it) const {
  std::vector<Keeper> lacking = witnesses(now);
  const size_t enough = log_.keepers().size() == 1 ? lacking.size() : majority_of(lacking.size());
  if (std::erase_if(lacking, has_it) >= enough) return {};
  std::erase_if(lacking, [this](const Keeper& one) { return holds_nothing(one.name); });
  return lacking;
}

/// Two relays of a large set may have no other reason for a link.
void Seats::meet_witnesses(LocalTime now) {
  if (now < meet_at_ || std::exchange(meet_at_, now + kFirstLinks) == kLongAgo) return;
  const std::vector<Keeper> all = witnesses(now);
  const auto is_unmet = [this](const Keeper& one) {
    return one.id() != around_.own().id() && !around_.gossip.caught_up_with().contains(one.id());
  };
  if (std::ranges::count(all, around_.own().id(), &Keeper::id) == 0) return;
  for (const Keeper& other : all | std::views::filter(is_unmet)) around_.reach(now, other.id());
}

std::optional<Seats::Proposal> Seats::fill(LocalTime now) {
  if (!voter_.candidacy()) return std::nullopt;
  auto all = candidates(now);
  const size_t present = all.size();
  // A third that is away is seated all the same, or the log would hang on this source.
  for (const Keeper& witness : witnesses(now)) {
    const Keeper away{witness.name};
    const auto is_it = [&](const auto& one) { return one.first.name == away.name; };
    if (all.size() < 3 && std::ranges::none_of(all, is_it) && !holds_nothing(away.name) &&
        !has_left(away, around_.revocations, log_.facts())) {
      all.emplace_back(away, Candidacy{});
    }
  }
  if (all.size() > present + 1) return std::nullopt;
  Proposal proposal = seat_first_of(all);
  proposal.seating.is_unvoted = true;
  proposal.seating.revocations = revocations_of_keepers();
  return proposal;
}

bool Seats::is_first_to_act(LocalTime now) const {
  for (const Keeper& keeper : log_.keepers()) {
    if (is_own(keeper)) return true;
    const auto known = known_.find(keeper.id());
    const Peer* peer = around_.links.find(keeper.id());
    const bool can_act = peer != nullptr && now <= peer->last_heard + Neighbourhood::kSilence &&
                         known != known_.end() && known->second.candidacy &&
                         known->second.candidacy->voting_key == keeper.voting_key;
    if (can_act) return false;
  }
  return false;
}

std::optional<Seats::Proposal> Seats::relieve_lone_relay(LocalTime now) {
  const std::vector<Keeper>& keepers = log_.keepers();
  // Of two servers the source keeps the log, since it can seat itself again if it loses its disk.
  const std::vector<const Peer*> others = around_.live_servers(now);
  const bool relieves_relay = around_.own().role == Role::kSource && keepers.size() == 1 &&
                              others.size() == 1 && others.front()->id == keepers.front().id() &&
                              others.front()->role() == Role::kRelay;
  const std::optional<Candidacy> own = relieves_relay ? voter_.candidacy() : std::nullopt;
  return own ? std::optional(proposal_for({own->keeper()}, {*own})) : std::nullopt;
}

void Seats::watch_keepers(LocalTime now) {
  const std::vector<Keeper>& keepers = log_.keepers();
  std::erase_if(heard_at_, [&](const auto& heard) {
    return std::ranges::count(keepers, heard.first, &Keeper::id) == 0;
  });
  for (const Keeper& keeper : keepers) {
    around_.reach(now, keeper.id(), keeper.address);
    LocalTime& heard = heard_at_.try_emplace(keeper.id(), now).first->second;
    if (const Peer* peer = around_.links.find(keeper.id()))
      heard = std::max(heard, peer->last_heard);
    if (is_own(keeper)) heard = now;
  }
}

std::optional<Seats::Proposal> Seats::review(LocalTime now) {
  std::vector<Keeper> keepers = log_.keepers();
  note_live_servers(now);
  if (keepers.empty()) meet_witnesses(now);
  if (std::ranges::none_of(keepers, std::bind_front(&Seats::is_own, this))) {
    heard_at_.clear();
    return relieve_lone_relay(now);
  }
  watch_keepers(now);
  gather(now);
  if (!is_first_to_act(now)) return std::nullopt;
  auto spare = candidates(now);
  if (spare.empty() || spare.front().first.name != around_.own().name) return std::nullopt;
  if (keepers.size() == 1 && spare.size() >= 3) {
    // One that misses this could later tell the source's old disk that it still keeps the log
    // alone.
    const auto is_here = [&](const Keeper& witness) {
      return std::ranges::any_of(spare,
                                 [&](const auto& one) { return one.first.name == witness.name; });
    };
    if (!awaited(now, is_here).empty()) return std::nullopt;
    Proposal grown = seat_first_of(spare);
    grown.seating.keepers.front() = keepers.front();
    return grown;
  }
  const auto own = spare.front();
  for (Keeper& keeper : keepers) {
    const auto same =
        std::ranges::find_if(spare, [&](const auto& one) { return one.first.name == keeper.name; });
    if (same == spare.end()) continue;
    if (same->first.voting_key != keeper.voting_key || same->first.issued > keeper.issued) {
      keeper = same->first;
      return proposal_for(keepers, {same->second});
    }
    spare.erase(same);
  }
  for (Keeper& keeper : keepers) {
    const bool is_gone = !is_own(keeper) && has_left(keeper, around_.revocations, log_.facts());
    // Two sources may fail together, and would take the majority with them.
    const Peer* peer = around_.links.find(keeper.id());
    const bool is_second_source = around_.own().role == Role::kSource && peer != nullptr &&
                                  peer->role() == Role::kSource && !spare.empty() &&
                                  spare.front().second.certificate.role == Role::kRelay;
    if (!spare.empty() &&
        (is_gone || is_second_source || now > heard_at_[keeper.id()] + kLongSilence)) {
      keeper = spare.front().first;
      return proposal_for(keepers, {spare.front().second});
    }
    const bool is_away = now > heard_at_[keeper.id()] + Neighbourhood::kSilence;
    if (is_gone && is_away && around_.own().role == Role::kSource)
      return proposal_for({own.first}, {own.second});
  }
  return std::nullopt;
}

}  // namespace lockstep
