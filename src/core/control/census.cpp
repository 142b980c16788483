#include "core/control/census.h"

#include <fmt/format.h>

#include "core/control/plan_revocations.h"

namespace lockstep {
namespace {

/// A server works on no request for longer.
constexpr Duration kCommandLasts = 10s;
/// Of which marks have told.
constexpr size_t kMostLogs = 64;

KnownServer server_of(const Certificate& key) {
  return {key.role, std::string(key_name(key.name)), key.issued};
}

bool names(std::span<const KnownServer> servers, const std::string& name) {
  return std::ranges::count(servers, name, &KnownServer::name) > 0;
}

}  // namespace

void Census::note_files(std::span<const AdmittedServer> admitted,
                        std::span<const ControlRecord> revocations) {
  in_key_file_.clear();
  for (const AdmittedServer& server : admitted) in_key_file_.push_back({server.role, server.name});
  revoked_by_plan_.clear();
  for (const ControlRecord& record : revocations) revoked_by_plan_[record.subject] = record.version;
  merge_lists();
}

void Census::note_filed_plan(std::vector<KnownServer> servers) {
  in_filed_plan_ = std::move(servers);
  merge_lists();
}

bool Census::note_folder(LocalTime now, std::span<const KnownServer> admitted) {
  if (!names(admitted, own_name())) return false;
  const bool is_news = !folder_seen_at_ || !std::ranges::equal(admitted, in_folder_);
  folder_seen_at_ = now;
  revoked_by_then_ = around_.revocations.sums();
  in_folder_.assign(admitted.begin(), admitted.end());
  merge_lists();
  return is_news;
}

std::vector<KnownServer> Census::folder() const {
  return has_fresh_folder() ? in_folder_ : std::vector<KnownServer>{};
}

void Census::note_mark(const LogMark& mark) {
  LogMark& all = told_mark_ ? *told_mark_ : told_mark_.emplace();
  for (const KnownServer& server : mark.servers) add_server(all.servers, server);
  all.generation = std::max(all.generation, mark.generation);
  all.has_rights |= mark.has_rights;
  if (mark.confirmed > all.confirmed)
    std::tie(all.beginning, all.confirmed) = std::tie(mark.beginning, mark.confirmed);
  note_confirmed(mark.beginning, mark.confirmed);
  merge_lists();
}

void Census::note_confirmed(const Digest& beginning, const LogRank& rank) {
  if (confirmed_.size() >= kMostLogs)
    std::erase_if(confirmed_, [this](const auto& log) { return log.first != beginning_; });
  confirmed_[beginning] = std::max(confirmed_[beginning], rank);
}

bool Census::lacks_renewal() const {
  return !log_.keepers().empty() && beginning_ == restored_ && told_mark_ &&
         told_mark_->generation > log_.position().generation;
}

LogRank Census::confirmed() const {
  const LogRank told = confirmed_.contains(beginning_) ? confirmed_.at(beginning_) : LogRank{};
  return told > given_up_ ? told : LogRank{};
}

bool Census::note_met_by(const Peer& peer, std::span<const KnownServer> servers) {
  bool is_news = voter_.note_server(server_of(peer.certificate));
  for (const KnownServer& server : servers) is_news |= voter_.note_server(server);
  merge_lists();
  return (informants_.insert(peer.name()).second && log_.keepers().size() == 1) || is_news;
}

void Census::read_candidacies(const Position& before) {
  if (!log_.contains(before)) in_log_.clear();
  for (const SignedEntry& entry : log_.entries_after(before)) {
    for (const Candidacy& candidacy : log_.traces()[&entry - log_.entries().data()]->candidacies) {
      if (!candidacy.is_genuine(around_.links.credentials().authority)) continue;
      in_log_[candidacy.certificate.name] = server_of(candidacy.certificate);
      voter_.note_candidacy(candidacy, !entry.author && entry.position().index == 1);
    }
  }
}

void Census::note_log(LocalTime now, const Position& before, std::vector<KnownServer> planned) {
  const Digest beginning = log_.first_with_keepers().hash;
  if (!log_.contains(before)) given_up_ = before.rank();
  if (std::exchange(beginning_, beginning) != beginning) {
    at_beginning_.clear();
    given_up_ = {};
  }
  read_candidacies(before);
  if (!before.has_keepers && log_.is_kept_here_alone() && voter_.has_forgotten_nothing() &&
      !voter_.is_founder()) {
    for (const auto& [name, server] : servers_) {
      if (has_run(name)) at_beginning_.push_back({server.role, name, server.issued});
    }
  }
  in_plan_ = std::move(planned);
  if (log_.position().generation != before.generation) heard_in_generation_.clear();
  merge_lists();
  if (!around_.links.peers().empty()) tick(now);
}

std::vector<Keeper> Census::possible_successors() const {
  const ControlRecord* revocation = around_.revocations.find(own_name());
  if (revocation == nullptr || !log_.is_kept_here_alone()) return {};
  std::vector<Keeper> sources;
  for (const auto& [name, server] : in_log_) {
    const auto clears_it = [&, &its = name](const KnownServer& one) {
      return one.name == its && one.issued >= revocation->version;
    };
    if (server.role == Role::kSource && name != own_name() &&
        std::ranges::none_of(voter_.cleared(), clears_it))
      sources.push_back({name});
  }
  const auto names_revoked_key = [&](const SignedEntry& entry) {
    const std::vector<Keeper> keepers = entry.read_header().keepers;
    return keepers.size() == 1 && are_mostly_revoked(keepers, {revocation, 1});
  };
  if (!sources.empty() && std::ranges::none_of(log_.proof_of_head(), names_revoked_key))
    sources.clear();
  return sources;
}

void Census::clear_successors(LocalTime now) {
  for (const Keeper& source : possible_successors()) {
    const bool knows_new_key =
        !around_.revocations.covers(own_name(), log_.keepers().front().issued) &&
        is_level_with(now, source.id()) &&
        around_.gossip.word_of(*around_.links.find(source.id())).value().position ==
            log_.position();
    if (knows_new_key || voter_.is_founder() || is_surely_gone(source.name))
      voter_.note_cleared(
          {Role::kSource, source.name, around_.revocations.find(own_name())->version});
  }
}

void Census::give_up_with_witnesses() {
  const auto may_have_it = [this](const std::string& name) {
    return name != own_name() && !is_surely_gone(name);
  };
  const auto is_ahead = [this](const Peer* peer) {
    return around_.gossip.word_of(*peer).value_or(Gossip::Word{}).position > log_.position();
  };
  if (!lacks_confirmed() || !had_witness_ || !log_.is_kept_here_alone() ||
      std::ranges::any_of(std::views::keys(in_log_), may_have_it) ||
      std::ranges::any_of(around_.links.peers(), is_ahead)) {
    return;
  }
  given_up_ = confirmed();
  around_.events.report({Severity::kWarning, "change_lost",
                         "this server's disk is old, and a confirmed change is lost with the "
                         "server that was revoked; check `lockstep controls`"});
}

void Census::tick(LocalTime now) {
  bool is_news = servers_.empty();
  for (const Peer* peer : around_.live_servers(now)) {
    is_news |= voter_.note_server(server_of(peer->certificate));
    heard_in_generation_.insert(peer->name());
  }
  if (is_news) merge_lists();
  clear_successors(now);
  give_up_with_witnesses();
  if (folder_seen_at_ && now > *folder_seen_at_ + kCommandLasts) folder_seen_at_.reset();
  had_witness_ = had_witness_ || has_witness();
  has_heard_a_node_ =
      has_heard_a_node_ || std::ranges::any_of(around_.links.peers(), [this](const Peer* peer) {
        // An edge that is ahead has yet to show what this server lacks.
        const std::optional<Gossip::Word> word = around_.gossip.word_of(*peer);
        return peer->role() != Role::kEdge ||
               (word && (log_.keepers().empty() || !log_.lacks_changes_of(word->position)));
      });
}

void Census::merge_lists() {
  servers_.clear();
  const bool has_log = !log_.keepers().empty();
  const auto add = [&](const KnownServer& known, bool has_run) {
    if (known.role == Role::kEdge || !is_valid_name(known.name)) return;
    Server& server = servers_[known.name];
    if (known.issued >= server.issued) server = {known.role, known.issued, server.ran_with};
    // Nothing waits for the disk of a server that the plan in force leaves out.
    if (has_run && (!has_log || in_plan_.empty() || names(in_plan_, known.name)))
      server.ran_with = std::max(server.ran_with.value_or(UtcTime{}), known.issued);
  };
  // It comes first, since it may not know their roles.
  if (told_mark_) {
    for (const KnownServer& server : told_mark_->servers) add(server, !has_log);
  }
  for (const auto* list : {&in_key_file_, &in_plan_, &in_folder_}) {
    for (const KnownServer& server : *list) add(server, false);
  }
  for (KnownServer server : in_filed_plan_) {
    if (revoked_by_plan_.contains(server.name))
      server.issued = revoked_by_plan_.at(server.name) + 1ns;
    add(server, false);
  }
  for (const KnownServer& server : voter_.servers()) {
    add(server, true);
    // 0.3.0 stored a lone keeper's witnesses only with its votes, and with no dates.
    if (log_.is_kept_here_alone() && server.issued == UtcTime{})
      in_log_.emplace(server.name, server);
  }
  for (const auto& [name, server] : in_log_) add(server, true);
  add(server_of(around_.own()), true);
}

std::optional<LogMark> Census::mark() const {
  if (log_.keepers().empty() || lacks_renewal()) return told_mark_;
  LogMark mark{.generation = log_.position().generation,
               .has_rights = log_.facts().contains(fact::kStamp),
               .beginning = beginning_,
               .confirmed = confirmed()};
  for (const Keeper& keeper : log_.keepers()) add_server(mark.servers, {.name = keeper.name});
  for (const auto& [name, server] : in_log_) add_server(mark.servers, server);
  for (const KnownServer& server : at_beginning_) {
    if (has_run(server.name)) add_server(mark.servers, server);
  }
  return mark;
}

bool Census::ends_with(const std::string& server, UtcTime issued) const {
  if (!around_.revocations.covers(server, issued)) return false;
  const ControlRecord& revocation = *around_.revocations.find(server);
  const auto by_plan = revoked_by_plan_.find(server);
  const bool plan_gives_another = by_plan != revoked_by_plan_.end() &&
                                  by_plan->second == revocation.version &&
                                  names(in_filed_plan_, server);
  // `apply` may have removed the server, whose name a later plan then gives to a new machine.
  const bool was_applied = log_.facts().contains(fact::key(PlanRevocation::kPrefix, server));
  return !revocation.is_rotation() && (!plan_gives_another || was_applied);
}

bool Census::is_struck_off(const std::string& server) const {
  if (server == own_name()) return false;
  if (const Peer* peer = around_.links.find(node_id(server))) return peer->role() == Role::kEdge;
  const auto known = servers_.find(server);
  return ends_with(server, known != servers_.end() ? known->second.issued : UtcTime{});
}

bool Census::is_surely_gone(const std::string& server) const {
  const auto lacks_it = [&](std::span<const KnownServer> plan) {
    return !plan.empty() && !names(plan, server);
  };
  const bool has_left_plan =
      lacks_it(in_plan_) || (lacks_it(in_filed_plan_) && revoked_by_plan_.contains(server));
  return is_struck_off(server) &&
         (has_fresh_folder() || has_left_plan || around_.links.find(node_id(server)) != nullptr);
}

std::vector<Keeper> Census::servers() const {
  std::vector<Keeper> all;
  for (const Role role : {Role::kSource, Role::kRelay}) {
    for (const auto& [name, server] : servers_) {
      if (server.role == role && !is_struck_off(name)) all.push_back({name});
    }
  }
  if (all.empty()) all.push_back({own_name()});
  return all;
}

std::vector<Keeper> Census::sources() const {
  std::vector<Keeper> all = servers();
  std::erase_if(all, [this](const Keeper& one) {
    const auto known = servers_.find(one.name);
    return known == servers_.end() || known->second.role != Role::kSource ||
           (!has_run(one.name) && !names(in_plan_, one.name));
  });
  return all;
}

std::vector<Keeper> Census::first_voters() const {
  std::vector<Keeper> all = servers();
  std::vector<Keeper> planned = all;
  std::erase_if(planned, [this](const Keeper& one) { return !names(in_plan_, one.name); });
  if (planned.size() < 3) return all;
  // Relays run all through a tournament, and a source may not.
  const auto sources = std::ranges::count_if(
      planned, [this](const Keeper& one) { return servers_.at(one.name).role == Role::kSource; });
  const auto second = std::clamp(sources, std::ptrdiff_t{1}, std::ssize(planned) - 2);
  return {planned.front(), planned[second], planned[second + 1]};
}

bool Census::has_run(const std::string& server) const {
  const auto known = servers_.find(server);
  const auto ran_with = known != servers_.end() ? known->second.ran_with : std::nullopt;
  return ran_with && !ends_with(server, *ran_with);
}

bool Census::is_in_log(const std::string& server, UtcTime issued) const {
  return in_log_.contains(server) && in_log_.at(server).issued >= issued;
}

bool Census::is_witness(const std::string& server) const {
  return server != own_name() && is_in_log(server) && has_run(server) && !is_struck_off(server) &&
         (!voter_.is_founder() || heard_in_generation_.contains(server));
}

bool Census::has_witness() const {
  return std::ranges::any_of(std::views::keys(in_log_), std::bind_front(&Census::is_witness, this));
}

bool Census::holds_nothing(const std::string& server) const {
  if (server == own_name() || std::ranges::count(log_.keepers(), server, &Keeper::name) > 0)
    return false;
  if (voter_.is_founder()) return !heard_in_generation_.contains(server);
  if (has_run(server) || std::ranges::count(possible_successors(), server, &Keeper::name) > 0)
    return false;
  if (!log_.keepers().empty()) {
    return has_decided_alone_ || voter_.has_forgotten_nothing() ||
           std::ranges::any_of(informants_, std::bind_front(&Census::is_witness, this));
  }
  if (!folder_seen_at_ || told_mark_) return false;
  // A source that was admitted before this one may have been a set of its own. A key file's
  // list has no dates.
  const auto known = servers_.find(server);
  return known == servers_.end() || known->second.role != Role::kSource ||
         known->second.issued == UtcTime{} || known->second.issued >= around_.own().issued;
}

bool Census::may_be_cut_off() const {
  return !has_heard_a_node_ && in_folder_.empty() && in_plan_.empty();
}

bool Census::is_level_with(LocalTime now, NodeId server) const {
  const Peer* peer = around_.links.find(server);
  if (peer == nullptr || now > peer->last_heard + Neighbourhood::kSilence) return false;
  const std::optional<Gossip::Word> word = around_.gossip.word_of(*peer);
  return word && word->is_stored && word->position <= log_.position() &&
         !around_.gossip.differs_in_revocations(*peer);
}

std::vector<Keeper> Census::unheard(LocalTime now, std::vector<Keeper> servers) const {
  std::erase_if(servers, [&](const Keeper& one) {
    return one.name == own_name() || around_.gossip.caught_up_with().contains(one.id()) ||
           is_level_with(now, one.id());
  });
  return servers;
}

std::string Census::objection_to_beginning(LocalTime now) const {
  std::vector<Keeper> all;
  for (const auto& [name, server] : servers_) {
    if (!is_surely_gone(name)) all.push_back({name});
  }
  std::vector<Keeper> away = unheard(now, all);
  if (told_mark_) {
    // If all that held it are here without it, it is lost. But edges may have an only server's.
    // A damaged file does not say who held it, so any may have.
    const auto held_it = [this](const Keeper& one) {
      return told_mark_->servers.empty() || names(told_mark_->servers, one.name);
    };
    if (std::ranges::count_if(all, held_it) < 2 || std::ranges::any_of(away, held_it)) {
      return "this set has had a log, which this source lacks. Start a server or an edge that has "
             "it. If it is lost for good, run `lockstep keepers --renew`";
    }
  }
  if (all.size() == 1 && may_be_cut_off()) {
    return "this source has heard no other node, so it cannot tell whether another server has the "
           "log. Start an edge, or name the admitting key with --key";
  }
  if (!told_mark_ && !folder_seen_at_ && around_.revocations.find(own_name()) != nullptr) {
    return "this source has replaced an earlier one, which may have begun a log. Start a host that "
           "has it, or name the admitting key with --key";
  }
  // A revoked relay may have a new key. But it begins no log, and no mark says that a source has.
  const auto is_revoked_relay = [this](const Keeper& one) {
    return servers_.at(one.name).role == Role::kRelay && is_struck_off(one.name);
  };
  if (!told_mark_ && all.size() - away.size() >= majority_of(all.size())) {
    std::erase_if(all, is_revoked_relay);
    std::erase_if(away, is_revoked_relay);
  }
  // Older files may have named fewer servers, so any that nobody has met may have begun a log with
  // this source's lost disk. Only a set's first plan shows that there were no such files.
  const bool may_do_without = !in_plan_.empty() && log_.position().edition == 1 &&
                              all.size() - away.size() >= majority_of(all.size());
  if (may_do_without)
    std::erase_if(away, [this](const Keeper& one) { return holds_nothing(one.name); });
  // One that has been met would have passed such a log on, and may be another venue's source, to
  // which this one has no link. But two beginnings must have two servers in common, since one of
  // them may have lost its disk.
  const auto is_excused = [&](const Keeper& one) { return may_do_without || has_run(one.name); };
  if (away.empty() ||
      (1 + away.size() < majority_of(all.size()) && std::ranges::all_of(away, is_excused))) {
    return {};
  }
  for (const Keeper& server : away) around_.reach(now, server.id());
  return fmt::format(
      "{} has not heard from {}, which may have the log. If the set is new, start them{}, or begin "
      "without them by `lockstep keepers --renew`",
      own_name(), names_of(away),
      may_do_without && !folder_seen_at_ ? ", name the admitting key with --key" : "");
}

}  // namespace lockstep
