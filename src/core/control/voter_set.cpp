#include "core/control/voter_set.h"

namespace lockstep {
namespace {

constexpr Duration kAskAgain = 2s;
/// Longer than a restart, so that the keepers do not keep changing.
constexpr Duration kLongSilence = 30s;
constexpr Duration kFirstLinks = 10s;

VoterSet::Proposal proposal_for(std::vector<Keeper> keepers, std::vector<Candidacy> candidacies) {
  return {
      {.summary = "the log is kept by " + names_of(keepers), .candidacies = std::move(candidacies)},
      {std::move(keepers)}};
}

}  // namespace

VoterSet::Proposal keepers_from(std::span<const std::pair<Keeper, Candidacy>> candidates) {
  std::vector<Keeper> keepers;
  std::vector<Candidacy> candidacies;
  for (const auto& [keeper, candidacy] : candidates | std::views::take(3)) {
    if (keepers.empty() || candidates.size() >= 3) keepers.push_back(keeper);
    if (keeper.has_key()) candidacies.push_back(candidacy);
  }
  return proposal_for(std::move(keepers), std::move(candidacies));
}

bool VoterSet::handle_letter(const Peer& from, Letter kind, ByteView body) {
  if (kind == Letter::kAskCandidacy) {
    known_[from.id].wants_ours = true;
    return false;
  }
  const auto read = decode_body<std::tuple<Candidacy, std::vector<KnownServer>>>(body);
  if (!read) return false;
  const auto& [candidacy, servers] = *read;
  if (candidacy.certificate.name != from.name() ||
      !candidacy.is_genuine(around_.links.credentials().authority)) {
    return false;
  }
  known_[from.id].candidacy = candidacy;
  return census_.note_met_by(from, servers) && (log_.keepers().size() < 3 || is_mostly_revoked());
}

void VoterSet::advance(LocalTime now) {
  for (auto& [peer, known] : known_) {
    const auto own = known.wants_ours ? voter_.candidacy() : std::nullopt;
    if (!own) continue;
    known.wants_ours = false;
    around_.courier.send(now, peer, Letter::kCandidacy, *own, voter_.servers());
  }
}

bool VoterSet::gather(LocalTime now) {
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

std::vector<std::pair<Keeper, Candidacy>> VoterSet::candidates(LocalTime now) {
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

bool VoterSet::is_own(const Keeper& keeper) const {
  return keeper.name == around_.own().name && keeper.voting_key == voter_.voting_key();
}

std::vector<ControlRecord> VoterSet::revocations_of_keepers() const {
  std::vector<ControlRecord> revocations;
  for (const Keeper& keeper : log_.keepers()) {
    if (const ControlRecord* revocation = around_.revocations.find(keeper.name))
      revocations.push_back(*revocation);
  }
  return revocations;
}

bool VoterSet::is_mostly_revoked() const {
  return !log_.keepers().empty() && are_mostly_revoked(log_.keepers(), revocations_of_keepers());
}

bool VoterSet::needs_bootstrap(LocalTime now) const {
  const std::vector<Keeper>& keepers = log_.keepers();
  if (keepers.empty()) return true;
  if (keepers.size() == 1 && keepers.front().name == around_.own().name)
    return !is_own(keepers.front());
  // A source bootstraps again, and alone knows which edges it must hear first.
  if (const Peer* lone = keepers.size() == 1 ? around_.links.find(keepers.front().id()) : nullptr;
      lone != nullptr && lone->role() == Role::kSource) {
    return false;
  }
  // A keeper that has a new key since the revocation still votes, and may be doing so out of sight.
  // One that is alone can confirm nothing there.
  const auto may_vote = [&](const Keeper& keeper) {
    if (keeper.name == around_.own().name) return is_own(keeper) || !keeper.has_key();
    const auto known = known_.find(keeper.id());
    if (known == known_.end() || !known->second.candidacy ||
        !census_.is_level_with(now, keeper.id()))
      return keepers.size() == 1 ? !census_.is_struck_off(keeper.name)
                                 : !census_.is_surely_gone(keeper.name);
    return !keeper.has_key() || known->second.candidacy->voting_key == keeper.voting_key;
  };
  return is_mostly_revoked() &&
         std::cmp_less(std::ranges::count_if(keepers, may_vote), majority_of(keepers.size()));
}

std::vector<Keeper> VoterSet::witnesses(LocalTime now) const {
  if (log_.keepers().size() > 1 && !needs_bootstrap(now)) return log_.keepers();
  if (log_.keepers().empty()) return census_.first_voters();
  std::vector<Keeper> all = census_.servers();
  std::erase_if(all, [this](const Keeper& one) { return census_.holds_nothing(one.name); });
  for (const Keeper& source : census_.possible_successors()) {
    if (std::ranges::count(all, source) == 0) all.push_back(source);
  }
  return all;
}

std::vector<Keeper> VoterSet::awaited(LocalTime now,
                                      const std::function<bool(const Keeper&)>& has_it) const {
  std::vector<Keeper> lacking = witnesses(now);
  const size_t enough = log_.keepers().size() == 1 ? lacking.size() : majority_of(lacking.size());
  if (std::erase_if(lacking, has_it) >= enough) return {};
  std::erase_if(lacking, [this](const Keeper& one) { return census_.holds_nothing(one.name); });
  return lacking;
}

std::vector<Keeper> VoterSet::may_decide_apart(LocalTime now) const {
  const std::vector<const Peer*> live = around_.live_servers(now);
  const auto is_here = [&](const Keeper& server) {
    return server.name == key_name(around_.own().name) ||
           std::ranges::count(live, server.id(), &Peer::id) > 0;
  };
  const std::vector<Keeper>& keepers = log_.keepers();
  std::vector<Keeper> away = keepers.size() > 1 ? keepers : census_.servers();
  // A lone keeper confirms nothing without each server that its log names.
  const auto has_all = [&](const Keeper& server) {
    return is_here(server) && census_.is_in_log(server.name);
  };
  const bool is_behind = census_.lacks_confirmed() || census_.lacks_renewal();
  if (keepers.size() == 1 && std::ranges::any_of(away, has_all) && !is_behind) return {};
  if (std::erase_if(away, is_here) >= majority_of(keepers.size()) && keepers.size() > 1 &&
      !is_behind)
    return {};
  std::erase_if(away, [&](const Keeper& server) {
    return census_.is_struck_off(server.name) || (keepers.empty() && !census_.has_run(server.name));
  });
  return away;
}

/// Two relays of a large set may have no other reason for a link.
void VoterSet::meet_witnesses(LocalTime now) {
  if (now < meet_at_ || std::exchange(meet_at_, now + kFirstLinks) == kLongAgo) return;
  const std::vector<Keeper> all = witnesses(now);
  const auto is_unmet = [this](const Keeper& one) {
    return one.id() != around_.own().id() && !around_.gossip.caught_up_with().contains(one.id());
  };
  if (std::ranges::count(all, around_.own().id(), &Keeper::id) == 0) return;
  for (const Keeper& other : all | std::views::filter(is_unmet)) around_.reach(now, other.id());
}

std::optional<VoterSet::Proposal> VoterSet::propose_bootstrap(LocalTime now) {
  if (!voter_.candidacy()) return std::nullopt;
  auto all = candidates(now);
  const size_t present = all.size();
  // A third that is away is named all the same, or the log would hang on this source.
  for (const Keeper& witness : witnesses(now)) {
    const Keeper away{witness.name};
    const auto is_it = [&](const auto& one) { return one.first.name == away.name; };
    if (all.size() < 3 && std::ranges::none_of(all, is_it) && census_.has_run(away.name) &&
        !has_left(away, around_.revocations, log_.facts())) {
      all.emplace_back(away, Candidacy{});
    }
  }
  if (all.size() > present + 1) return std::nullopt;
  Proposal proposal = keepers_from(all);
  proposal.reconfiguration.is_unvoted = true;
  proposal.reconfiguration.revocations = revocations_of_keepers();
  return proposal;
}

Gossip::Word VoterSet::word_of(const Keeper& server) const {
  const Peer* peer = around_.links.find(server.id());
  return (peer != nullptr ? around_.gossip.word_of(*peer) : std::nullopt).value_or(Gossip::Word{});
}

bool VoterSet::is_away(LocalTime now, const Keeper& keeper) const {
  return now > heard_at_.at(keeper.id()) + Neighbourhood::kSilence;
}

bool VoterSet::is_first_to_act(LocalTime now) const {
  for (const Keeper& keeper : log_.keepers()) {
    if (is_own(keeper)) return true;
    const auto known = known_.find(keeper.id());
    const bool can_act = !is_away(now, keeper) && known != known_.end() &&
                         known->second.candidacy &&
                         known->second.candidacy->voting_key == keeper.voting_key;
    if (can_act) return false;
  }
  return false;
}

std::optional<VoterSet::Proposal> VoterSet::relieve_lone_relay(LocalTime now) {
  const std::vector<Keeper>& keepers = log_.keepers();
  // Of two servers the source keeps the log, since it can bootstrap again if it loses its disk.
  const std::vector<const Peer*> others = around_.live_servers(now);
  const bool relieves_relay = around_.own().role == Role::kSource && keepers.size() == 1 &&
                              others.size() == 1 && others.front()->id == keepers.front().id() &&
                              others.front()->role() == Role::kRelay;
  const std::optional<Candidacy> own = relieves_relay ? voter_.candidacy() : std::nullopt;
  return own ? std::optional(proposal_for({own->keeper()}, {*own})) : std::nullopt;
}

void VoterSet::watch_keepers(LocalTime now) {
  const std::vector<Keeper>& keepers = log_.keepers();
  std::erase_if(heard_at_, [&](const auto& heard) {
    return std::ranges::count(keepers, heard.first, &Keeper::id) == 0;
  });
  for (const Keeper& keeper : keepers) {
    around_.reach(now, keeper.id(), keeper.address);
    LocalTime& heard = heard_at_.try_emplace(keeper.id(), now).first->second;
    // One whose disk takes nothing gives no vote, and so is as good as silent.
    if (const Peer* peer = around_.links.find(keeper.id());
        peer != nullptr && word_of(keeper).is_stored)
      heard = std::max(heard, peer->last_heard);
    if (is_own(keeper)) heard = now;
  }
}

std::optional<VoterSet::Proposal> VoterSet::review_lone_keeper(LocalTime now,
                                                               Candidates all) const {
  // The log names the other servers before any is a keeper. So one that vouches for an old disk of
  // this keeper knows of all that could have gone on without it.
  all.resize(std::min<size_t>(all.size(), 3));
  for (const auto& [server, candidacy] : all | std::views::drop(1)) {
    if (!census_.is_in_log(server.name, server.issued)) {
      return Proposal{{.summary = server.name + " holds the log too", .candidacies = {candidacy}},
                      {log_.keepers()}};
    }
  }
  const auto& [own, candidacy] = all.front();
  if (own.issued > log_.keepers().front().issued) return proposal_for({own}, {candidacy});
  const auto has_head = [this](const Keeper& witness) {
    const Gossip::Word word = word_of(witness);
    return witness.name == around_.own().name ||
           (word.is_stored && word.position == log_.position());
  };
  if (all.size() < 3 || !awaited(now, has_head).empty()) return std::nullopt;
  Proposal grown = keepers_from(all);
  grown.reconfiguration.keepers.front() = log_.keepers().front();
  return grown;
}

std::optional<VoterSet::Proposal> VoterSet::review_three_keepers(LocalTime now,
                                                                 Candidates spare) const {
  std::vector<Keeper> keepers = log_.keepers();
  const bool acts = is_first_to_act(now);
  const bool is_source = around_.own().role == Role::kSource;
  const auto own = spare.front();
  for (Keeper& keeper : keepers) {
    const auto same =
        std::ranges::find_if(spare, [&](const auto& one) { return one.first.name == keeper.name; });
    if (same == spare.end()) continue;
    if (acts &&
        (same->first.voting_key != keeper.voting_key || same->first.issued > keeper.issued)) {
      keeper = same->first;
      return proposal_for(keepers, {same->second});
    }
    spare.erase(same);
  }
  std::erase_if(spare, [this](const auto& one) { return !word_of(one.first).is_stored; });
  const auto is_missed = std::bind_front(&VoterSet::is_away, this, now);
  for (Keeper& keeper : keepers) {
    const bool is_gone = !is_own(keeper) && has_left(keeper, around_.revocations, log_.facts());
    if (spare.empty()) {
      // Only a source may make this change, so it does not wait for its turn.
      if (is_gone && is_missed(keeper) && is_source) return proposal_for({own.first}, {own.second});
      continue;
    }
    // Two sources may fail together, and would take the majority with them. But the spare is better
    // kept for a keeper that is missed.
    const Peer* peer = around_.links.find(keeper.id());
    const bool is_second_source = is_source && peer != nullptr && peer->role() == Role::kSource &&
                                  spare.front().second.certificate.role == Role::kRelay &&
                                  std::ranges::none_of(keepers, is_missed);
    if (acts && (is_gone || is_second_source || now > heard_at_.at(keeper.id()) + kLongSilence)) {
      keeper = spare.front().first;
      return proposal_for(keepers, {spare.front().second});
    }
  }
  return std::nullopt;
}

std::optional<VoterSet::Proposal> VoterSet::propose_reconfiguration(LocalTime now) {
  const std::vector<Keeper>& keepers = log_.keepers();
  if (keepers.empty()) meet_witnesses(now);
  if (is_mostly_revoked()) gather(now);
  if (std::ranges::none_of(keepers, std::bind_front(&VoterSet::is_own, this))) {
    heard_at_.clear();
    return relieve_lone_relay(now);
  }
  watch_keepers(now);
  gather(now);
  Candidates all = candidates(now);
  if (all.empty() || all.front().first.name != around_.own().name) return std::nullopt;
  return keepers.size() == 1 ? review_lone_keeper(now, std::move(all))
                             : review_three_keepers(now, std::move(all));
}

}  // namespace lockstep
