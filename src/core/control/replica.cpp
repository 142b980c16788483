#include "core/control/replica.h"

#include <fmt/format.h>

#include "core/control/control_order.h"
#include "core/control/rules.h"

namespace lockstep {
namespace {

using Asked = DeskRequest::Kind;

/// For the running nodes to find a source that has just started, and to show it their log.
constexpr Duration kFirstLinks = 2s;
constexpr Duration kLongestSurvey = 3s;
/// By then its proposer has finished it, or is gone.
constexpr Duration kLongestVote = 5s;
/// Longer than a round trip to the far side of the world.
constexpr Duration kWaitForSources = 1s;
/// For so long after a read, a server keeps links to the keepers, which show that it is current.
constexpr Duration kReaderStays = 10min;
/// Of a command's read. It takes a turn some milliseconds to copy.
constexpr size_t kPageBytes = 4'000'000;
constexpr size_t kMostWaiting = 256;
constexpr std::string_view kUnread =
    "{} cannot read its state folder, which may hold a change that was confirmed. Its log says why";

std::optional<Coordinator::Draft> no_entry(LocalTime /*now*/) { return std::nullopt; }
void ignore(LocalTime /*now*/, const Outcome& /*outcome*/) {}

std::string unheard_text(const std::string& own, std::span<const Keeper> unheard) {
  return fmt::format(
      "{} has not heard from {} since it started, and may lack a change that was confirmed. If "
      "that "
      "host is gone for good, revoke it, or run `lockstep keepers --renew`",
      own, names_of(unheard));
}

/// What to say if `proof` is of a later head of this very log, or nothing.
std::string later_entry_in(std::span<const SignedEntry> proof, const DecisionLog& log) {
  if (proof.empty() || log.keepers().empty() || !log.lacks_changes_of(proof.back().position()) ||
      !log.contains(proof.front().position())) {
    return {};
  }
  return fmt::format(
      "an edge has seen entry {} of the log, which no server that answers has. Start one that has "
      "it. If it is lost for good, run `lockstep keepers --renew`",
      proof.back().position().index);
}

/// Whether the set's first keepers are followed by no decision but a command's `own`.
bool is_just_begun(const DecisionLog& log, std::uint64_t own) {
  return !log.keepers().empty() && log.position().generation == 0 &&
         log.first_with_keepers().decisions + own == log.position().decisions;
}

/// A control, or a match's new end, that the source with the key `own` is to sign.
Change change_for(const DeskRequest& request, const FactMap& facts, const Credentials& own,
                  UtcTime date) {
  Change change;
  std::vector<std::string> feeds{request.name};
  if (request.kind != Asked::kControl) {
    change = request.move_end(facts, date);
    feeds = facts.get<MatchFact>(fact::key(fact::kMatch, request.name)).value().feeds;
  } else {
    if (request.name.empty()) feeds = own.published_feeds();
    change = change_of_control(facts, request, date, std::string(key_name(own.certificate.name)),
                               feeds, own.published_feeds());
  }
  for (const std::string& feed : feeds) {
    const std::optional<Credentials> key = own.for_feed(feed);
    if (!key) continue;
    change.feeds.push_back(key->certificate);
    change.feeds.back().name = key_name(own.certificate.name);
  }
  return change;
}

bool hears_only_of_log(const Neighbourhood& around, LocalTime now) {
  return around.live_servers(now).empty() &&
         std::ranges::any_of(around.links.peers(), [&](const Peer* peer) {
           return around.gossip.word_of(*peer).value_or(Gossip::Word{}).position.has_keepers;
         });
}

}  // namespace

Replica::Replica(Neighbourhood& around, Saving& saving, const SecretSeed& seed,
                 std::function<void(LocalTime)> note_change)
    : around_(around),
      saving_(saving),
      note_change_(std::move(note_change)),
      secrets_(keyed_digest(seed, bytes_of("documents"))),
      revision_{{around.links.credentials(), rules_of_decisions()},
                around.own().role == Role::kSource},
      voter_(around, log_, examiner_, saving, keyed_digest(seed, bytes_of("voting key"))),
      census_(around, log_, voter_),
      exchange_(around, log_, voter_, std::bind_front(&Replica::take, this)),
      copies_(around, log_, voter_),
      voter_set_(around, log_, voter_, census_),
      coordinator_(
          around, log_, examiner_, voter_, census_, voter_set_,
          {[this](LocalTime now, SignedEntry entry, Step then) {
             take(now, {std::move(entry)}, std::move(then));
           },
           std::bind_front(&Replica::doubt, this), std::bind_front(&Replica::doubt_of_head, this),
           [this](const Position& entry) {
             const bool is_only = log_.is_kept_here_alone() && !census_.has_witness();
             return is_only ? copies_.awaited(entry) : std::vector<Keeper>{};
           }},
          keyed_digest(seed, bytes_of("ballots"))) {}

bool Replica::has_lost_rights() const {
  if (unread_ == Unread::kLog && log_.keepers().empty() && around_.gossip.caught_up_with().empty())
    return true;
  if (log_.facts().contains(fact::kStamp) || !exchange_.knows_of_other_rights()) return false;
  // A server that this relay was once level with has had them since, so they are a set's first and
  // are on their way like any other entry. A relay that has restarted without them was never level.
  const auto has_new_ones = [this](const Peer* peer) {
    const Position theirs = around_.gossip.word_of(*peer).value_or(Gossip::Word{}).position;
    return around_.gossip.caught_up_with().contains(peer->id) && theirs.has_keepers &&
           theirs.edition > 0;
  };
  return around_.own().role != Role::kRelay || log_.position().edition > 0 ||
         std::ranges::none_of(around_.links.peers(), has_new_ones);
}

void Replica::note_folder(LocalTime now, std::span<const KnownServer> admitted,
                          const std::optional<LogMark>& mark) {
  if (mark) census_.note_mark(*mark);
  if (census_.note_folder(now, admitted) && voter_set_.needs_bootstrap(now))
    coordinator_.begin_again();
}

void Replica::note_proof() {
  LogMark mark;
  if (exchange_.shown().empty()) return;
  for (const Keeper& keeper : exchange_.shown().back().read_header().keepers)
    mark.servers.push_back({.name = keeper.name});
  if (!mark.servers.empty()) census_.note_mark(mark);
}

void Replica::note_unread(Unread unread) {
  unread_once_restored_ = unread;
  unread_ = std::max(unread_, unread);
}

void Replica::restore(LocalTime now, Bytes log, Bytes votes,
                      std::vector<ControlRecord> old_records) {
  if (!old_records.empty()) old_records_ = std::move(old_records);
  ++restores_;
  revise(now, {.stored = std::move(log)}, [this, votes = std::move(votes)](LocalTime /*at*/) {
    if (--restores_ == 0) unread_ = unread_once_restored_;
    // The disk may be another than the one that has the rest.
    if (!log_.entries().empty()) saving_.note_change();
    voter_.restore(votes);
    census_.note_restored();
    census_.merge_lists();
  });
}

void Replica::take(LocalTime now, std::vector<SignedEntry> entries, Step then) {
  if (!entries.empty() && !log_.contains(entries.back().position()))
    return revise(now, {.entries = std::move(entries)}, std::move(then));
  if (then) then(now);
}

void Replica::revise(LocalTime now, Revision::News news, Step then) {
  if (is_revising()) {
    waiting_.emplace_back([this, news = std::move(news), then](LocalTime at) mutable {
      revise(at, std::move(news), then);
    });
    return;
  }
  Revision last = revision_;
  if (!news.entries.empty()) last.log = examiner_.log_for(news.entries.back());
  std::optional<Revision::Adopter> adopter;
  if (log_.keepers().empty()) {
    adopter = {around_.links.credentials(), around_.date(now), secrets_.next(), around_.revocations,
               old_records_};
  }
  revising_since_ = now;
  around_.aside.run(
      now,
      [last = std::move(last), news = std::move(news), adopter = std::move(adopter)] {
        return last.with(news, adopter);
      },
      [this, then = std::move(then)](LocalTime at, Revision next) {
        revising_since_ = kNever;
        take_up(at, std::move(next));
        if (then) then(at);
        resume(at);
      });
}

void Replica::take_up(LocalTime now, Revision next) {
  auto former = std::make_shared<Revision>(std::exchange(revision_, std::move(next)));
  const Position before = former->log.position();
  if (revision_.filed != former->filed) census_.note_filed_plan(revision_.filed->servers);
  if (log_.position() != before) {
    vote_open_since_ = kNever;
    voter_.note_log(before);
    census_.note_log(now, before, revision_.planned_servers);
    saving_.note_change();
    // An edge should have the copy of an entry before it obeys that.
    if (voter_.has_forgotten_nothing()) leave_copies(now);
    note_change_(now);
    for (const Peer* peer : around_.live_servers(now)) exchange_.review(now, *peer);
  }
  around_.aside.drop(std::move(former));
}

void Replica::resume(LocalTime now) {
  // Votes go first, or a run of letters that bring nothing could keep them waiting.
  if (!waiting_.empty()) advance(now);
  while (!is_revising() && !waiting_.empty()) {
    const Step step = std::move(waiting_.front());
    waiting_.pop_front();
    step(now);
  }
}

std::string Replica::complaint_about_file() const {
  const FileStanding& standing = *revision_.standing;
  if (standing.kind == FileStanding::Kind::kOvertaken) {
    return fmt::format(
        "the rights in force are kept. The file's are from an earlier run of the plan, and would "
        "change them:\n{}Copy the plan's present files here; or to go back, run `lockstep apply "
        "--force`",
        standing.changes);
  }
  if (standing.kind == FileStanding::Kind::kUnforeseen) {
    return fmt::format(
        "the rights in force are kept. The file's were not made from them, and would change "
        "them:\n{}If that is meant, hand the file over with `lockstep rights --force`",
        standing.changes);
  }
  const std::optional<Certificate>& signer = revision_.filed->file.signer();
  if (standing.kind == FileStanding::Kind::kSuccessor && signer &&
      around_.revocations.covers(signer->name, signer->issued)) {
    return fmt::format("the file's rights are refused, since the key of {} is revoked",
                       signer->name);
  }
  return {};
}

void Replica::file(LocalTime now, RightsFile file, std::function<void(const std::string&)> reply) {
  revise(now, {.file = std::move(file)}, [this, reply = std::move(reply)](LocalTime /*at*/) {
    complaint_ = complaint_about_file();
    if (!complaint_.empty())
      around_.events.report({Severity::kError, "control_refused", complaint_});
    reply(complaint_);
  });
}

void Replica::propose_file(LocalTime now) {
  const FileStanding::Kind standing = revision_.standing->kind;
  // A later plan that another host has brought is no fault of this one's file.
  if (standing == FileStanding::Kind::kUnforeseen && complaint_.empty()) {
    complaint_ = complaint_about_file();
    around_.events.report({Severity::kError, "control_refused", complaint_});
  }
  const bool has_table = standing == FileStanding::Kind::kSuccessor && !log_.keepers().empty();
  const bool has_seal_to_give = revision_.filed->has_seal && !log_.facts().contains(fact::kSeal);
  const bool has_news = has_table ? complaint_about_file().empty() : has_seal_to_give;
  if (!has_news || !coordinator_.is_idle() || !own_changes_.allow(now)) return;
  if (log_.keepers().empty()) return revise(now, {}, {});
  const auto draft = [this](LocalTime /*at*/) -> std::optional<Coordinator::Draft> {
    if (!revision_.has_news_in_file()) return std::nullopt;
    return {{[head = revision_](const DecisionLog& /*log*/) { return head.change_by_file(); }}};
  };
  coordinator_.submit(now, draft, 3s, [this](LocalTime /*at*/, const Outcome& outcome) {
    const std::string complaint = "the file's rights are not in force yet: " + outcome.reason;
    if (outcome.kind != Outcome::Kind::kDone && complaint_.empty())
      around_.events.report({Severity::kWarning, "control_refused", complaint_ = complaint});
  });
}

std::string Replica::doubt_of_lone_log(LocalTime now) const {
  if (log_.is_kept_here_alone() && voter_.has_forgotten_nothing()) return {};
  std::vector<Keeper> unheard = census_.unheard(now, voter_set_.witnesses(now));
  if (unheard.empty() && !census_.has_witness()) {
    if (std::string later = later_entry_in(exchange_.shown(), log_); !later.empty()) return later;
    unheard = copies_.unheard();
  }
  if (!unheard.empty()) return unheard_text(around_.own().name, unheard);
  // To revoke the other server is to say that the set goes on without what that holds.
  if (census_.has_heard_a_node() || census_.had_witness()) return {};
  return "this source has heard no other node since it started, so it cannot tell whether its disk "
         "is old. Start an edge, or run `lockstep keepers --renew`";
}

std::vector<Keeper> Replica::awaited_hosts(LocalTime now) const {
  if (!log_.is_kept_here_alone() || voter_.has_forgotten_nothing() ||
      !later_entry_in(exchange_.shown(), log_).empty())
    return {};
  std::vector<Keeper> hosts = census_.unheard(now, voter_set_.witnesses(now));
  if (!census_.has_witness()) std::ranges::move(copies_.unheard(), std::back_inserter(hosts));
  return hosts;
}

std::string Replica::doubt_of_vote(LocalTime now) const {
  if (unread_ != Unread::kNothing) return fmt::format(kUnread, around_.own().name);
  return log_.is_kept_here_alone() ? doubt_of_lone_log(now) : "";
}

std::string Replica::doubt_of_head(LocalTime now) {
  const auto is_level_source = [&](const Peer* peer) {
    return peer->role() == Role::kSource && census_.is_level_with(now, peer->id);
  };
  if (voter_set_.is_mostly_revoked() && around_.own().role != Role::kSource &&
      std::ranges::none_of(around_.live_servers(now), is_level_source)) {
    return "most keepers' keys were revoked, and no source has said that it has not replaced them";
  }
  if (census_.lacks_confirmed() || census_.lacks_renewal()) {
    return "a `.begun` file shows that a change was confirmed which no server that answers has. "
           "Start a host that has it. If it is lost for good, run `lockstep keepers --renew`";
  }
  if (exchange_.awaits_proof(now)) return "an edge has a later log, whose proof has yet to come";
  std::string later = later_entry_in(exchange_.shown(), log_);
  // An edge may have seen what a lone keeper never confirmed, and another server knows better.
  if (!later.empty() && exchange_.shown().back().read_header().keepers.size() == 1 &&
      census_.has_witness())
    return {};
  return later;
}

std::string Replica::doubt(LocalTime now) const {
  if (started_at_ == kNever || now < started_at_ + kFirstLinks)
    return "this source has just started";
  if (unread_ != Unread::kNothing) return doubt_of_vote(now);
  const bool bootstraps = voter_set_.needs_bootstrap(now);
  for (const Peer* peer : around_.live_servers(now)) {
    if (bootstraps &&
        around_.gossip.word_of(*peer).value_or(Gossip::Word{}).position > log_.position())
      return peer->name() + " has a later log, which has yet to come";
  }
  std::string objection = log_.keepers().empty()       ? census_.objection_to_beginning(now)
                          : log_.keepers().size() == 1 ? doubt_of_lone_log(now)
                                                       : "";
  if (!objection.empty() && (bootstraps || log_.is_kept_here_alone())) return objection;
  for (const Keeper& keeper : log_.keepers()) {
    if (bootstraps && keeper.name != around_.own().name && !census_.is_struck_off(keeper.name) &&
        !census_.is_level_with(now, keeper.id())) {
      return unheard_text(around_.own().name, {&keeper, 1});
    }
  }
  if (log_.keepers().empty() && census_.servers().size() == 1 && !copies_.unheard().empty())
    return unheard_text(around_.own().name, copies_.unheard());
  if (log_.keepers().empty() && hears_only_of_log(around_, now)) {
    return "this source has no log, and hears none of the servers that may have one. If they are "
           "lost for good, run `lockstep keepers --renew`";
  }
  if (!has_lost_rights() || !bootstraps) return {};
  return "the edges know of rights that no server has any more. Reload a source with a rights "
         "file, or run `lockstep keepers --renew`";
}

Coordinator::Draft Replica::draft_for(LocalTime now, const DeskRequest& request) const {
  DeskRequest own = request;
  // It holds the caller's socket, which stays with this thread.
  own.is_awaited = nullptr;
  return {[own = std::move(own), key = around_.links.credentials(),
           date = around_.date(now)](const DecisionLog& log) {
    if (own.kind != Asked::kFile) return change_for(own, log.facts(), key, date);
    Change change = change_of_file(log, own.file, own.is_forced);
    if (is_in_force(own.file, log.facts())) change.document.clear();
    return change;
  }};
}

DeskAnswer Replica::answer_with_log(LocalTime now, const DeskRequest& request) const {
  std::span<const SignedEntry> lacking = log_.entries_after(request.have);
  // A part of another branch would not replace the command's own.
  if (request.takes_pages && log_.contains(request.have))
    lacking = first_entries(lacking, kPageBytes);
  DeskAnswer answer{.outcome = {Outcome::Kind::kDone},
                    .date = around_.date(now),
                    .entries = {lacking.begin(), lacking.end()},
                    .head = log_.position()};
  for (const auto& [name, held] : around_.revocations.all())
    answer.revocations.push_back(held.record);
  answer.awaited = awaited_hosts(now);
  answer.is_current = is_current(now);
  answer.least_latencies = needs_.all();
  return answer;
}

bool Replica::is_current(LocalTime now) const {
  const std::vector<Keeper> keepers =
      log_.keepers().empty() ? census_.first_voters() : log_.keepers();
  const std::vector<const Peer*> live = around_.live_servers(now);
  const auto vouches = [&](const Keeper& keeper) {
    if (keeper.id() == around_.own().id()) return doubt_of_vote(now).empty();
    const auto peer = std::ranges::find(live, keeper.id(), &Peer::id);
    return peer != live.end() &&
           around_.gossip.word_of(**peer).value_or(Gossip::Word{}).position <= log_.position();
  };
  return std::cmp_greater_equal(std::ranges::count_if(keepers, vouches),
                                majority_of(keepers.size())) &&
         !census_.lacks_confirmed() && !census_.lacks_renewal();
}

DeskReply Replica::with_news(DeskReply reply) {
  return [this, reply = std::move(reply), had_log = !log_.keepers().empty()](LocalTime now,
                                                                             DeskAnswer answer) {
    const std::uint64_t own_entries = answer.outcome.index > 0 ? 1 : 0;
    answer.has_begun_log = !had_log && is_just_begun(log_, own_entries);
    if (answer.outcome.kind != Outcome::Kind::kDone || own_entries == 0)
      return reply(now, std::move(answer));
    confirmed_.push_back({std::move(answer), reply, now});
  };
}

void Replica::answer_confirmed(LocalTime now) {
  for (Confirmed& one : std::exchange(confirmed_, {})) {
    const auto has_it = [&](const Keeper& source) {
      if (source.id() == around_.own().id()) return true;
      const Peer* peer = around_.links.find(source.id());
      const auto word = peer != nullptr ? around_.gossip.word_of(*peer) : std::nullopt;
      return word && word->position.index >= one.answer.outcome.index &&
             log_.contains(word->position);
    };
    std::vector<Keeper>& unaware = one.answer.unaware = census_.sources();
    std::erase_if(unaware, has_it);
    const auto is_unaware = [&](const Peer* peer) {
      return std::ranges::count(unaware, peer->id, &Keeper::id) > 0;
    };
    if (now < one.at + kWaitForSources &&
        std::ranges::any_of(around_.live_servers(now), is_unaware)) {
      confirmed_.push_back(std::move(one));
    } else {
      one.reply(now, std::move(one.answer));
    }
  }
}

void Replica::propose(LocalTime now, DeskRequest request, Duration patience,
                      const DeskReply& reply) {
  SignedEntry& entry = *request.entry;
  const Position place = entry.position();
  // The command gets its entry back with the votes, and so holds the log that it has made.
  const auto report = [=, this](LocalTime at, const Outcome& outcome) {
    DeskAnswer answer{.outcome = outcome};
    if (place.index > 0 && log_.contains(place))
      answer.entries = {log_.entries().at(place.index - 1)};
    reply(at, std::move(answer));
  };
  if (place.index > 0 && log_.contains(place))
    return coordinator_.await_storing(now, place, patience, report);
  if (entry.author || place.index != 1) {
    const Digest parent = entry.read_header().place.hash;
    return coordinator_.submit(now, std::move(entry), parent, patience, report);
  }
  if (request.made_from && request.made_from != log_.position())
    return report(now, {Outcome::Kind::kOvertaken, "another change came first"});
  if (request.made_from && !request.is_forced && !log_.keepers().empty())
    return coordinator_.submit(now, std::move(entry), request.made_from->hash, patience, report);
  take(now, {std::move(entry)}, [=, this](LocalTime at) {
    if (!log_.contains(place))
      return report(at, {Outcome::Kind::kRefused, "the server has a later generation"});
    coordinator_.await_storing(at, place, patience, report);
  });
}

void Replica::sign_for(LocalTime now, const DeskRequest& request, Duration patience,
                       const DeskReply& reply) {
  const auto draft = [=, this](LocalTime at) {
    if (request.is_awaited && !request.is_awaited()) throw RefusedChange("its caller has gone");
    return draft_for(at, request);
  };
  coordinator_.submit(now, draft, patience, [reply](LocalTime at, const Outcome& outcome) {
    reply(at, {.outcome = outcome, .summary = outcome.summary});
  });
}

void Replica::serve(LocalTime now, DeskRequest request, Duration patience, DeskReply reply) {
  if (is_revising()) {
    if (waiting_.size() >= kMostWaiting)
      return reply(now, {.outcome = {Outcome::Kind::kRefused, "too many changes are waiting"}});
    waiting_.emplace_back([=, this, request = std::move(request)](LocalTime at) {
      serve(at, request, patience, reply);
    });
    return;
  }
  reply = with_news(std::move(reply));
  const auto report = [reply](LocalTime at, const Outcome& outcome) {
    reply(at, {.outcome = outcome});
  };
  if (unread_ != Unread::kNothing)
    return report(now, {Outcome::Kind::kRefused, doubt_of_vote(now)});
  if (request.sources_secret) voter_.note_sources_secret(*request.sources_secret);
  // Whichever server is to replace that keeper must know that it has no new key.
  const auto is_gone = [this](const Keeper& keeper) { return census_.is_surely_gone(keeper.name); };
  if (!request.admitted.empty() && std::ranges::any_of(log_.keepers(), is_gone)) {
    for (const Peer* peer : around_.live_servers(now))
      around_.courier.send(now, peer->id, Letter::kAskBootstrap, census_.folder(), census_.mark());
  }
  if (request.kind == Asked::kRead) {
    read_at_ = now;
    return reply(now, answer_with_log(now, request));
  }
  if (request.kind == Asked::kSurvey) {
    if (surveys_.size() < 16) surveys_.push_back({std::move(request), std::move(reply), now});
  } else if (request.kind == Asked::kSettle) {
    coordinator_.submit(now, no_entry, patience, [=, this](LocalTime at, const Outcome& outcome) {
      if (outcome.kind != Outcome::Kind::kDone) return report(at, outcome);
      reply(at, answer_with_log(at, request));
    });
  } else if (request.kind == Asked::kPropose && request.entry) {
    propose(now, std::move(request), patience, reply);
  } else if (request.kind == Asked::kFile || request.kind == Asked::kMoveEnd ||
             request.kind == Asked::kExtendUntil ||
             (request.kind == Asked::kControl && request.records.size() == 1)) {
    sign_for(now, request, patience, reply);
  } else {
    report(now, {Outcome::Kind::kRefused, "the server's release does not know this request"});
  }
  advance(now);
}

void Replica::amend(LocalTime now, const ControlRecord& control, const std::string& feed) {
  if (is_revising() || !coordinator_.is_idle() || !own_changes_.allow(now)) return;
  const DeskRequest request{.kind = Asked::kControl, .records = {control}, .name = feed};
  const auto draft = [=, this, decisions = log_.position().decisions](LocalTime at) {
    return log_.position().decisions == decisions ? std::optional(draft_for(at, request))
                                                  : std::nullopt;
  };
  coordinator_.submit(now, draft, 3s, ignore);
}

void Replica::answer_surveys(LocalTime now) {
  if (surveys_.empty()) return;
  const bool has_all = voter_set_.gather(now);
  const auto candidates = voter_set_.candidates(now);
  const bool has_own = voter_.candidacy().has_value();
  for (Survey& survey : std::exchange(surveys_, {})) {
    if ((!has_all || !has_own) && now < survey.began + kLongestSurvey) {
      surveys_.push_back(std::move(survey));
      continue;
    }
    DeskAnswer answer = answer_with_log(now, survey.request);
    const LogMark mark = census_.mark().value_or(LogMark{});
    answer.has_lost_rights =
        has_lost_rights() || (mark.has_rights && !log_.facts().contains(fact::kStamp));
    answer.generation = mark.generation;
    answer.awaited = voter_set_.may_decide_apart(now);
    if (!candidates.empty()) {
      VoterSet::Proposal proposal = keepers_from(candidates);
      answer.keepers = std::move(proposal.reconfiguration.keepers);
      answer.candidacies = std::move(proposal.change.candidacies);
    }
    for (const Peer* peer : around_.links.peers()) {
      const Position theirs = around_.gossip.word_of(*peer).value_or(Gossip::Word{}).position;
      answer.generation = std::max(answer.generation, theirs.generation);
    }
    survey.reply(now, std::move(answer));
  }
}

void Replica::review_keepers(LocalTime now) {
  if (!reviews_.allow(now)) return;
  // Nobody can catch up with a server that has an open vote, and any round closes it.
  vote_open_since_ = voter_.has_open_vote() ? std::min(vote_open_since_, now) : kNever;
  const bool wants_round = vote_open_since_ < now - kLongestVote ||
                           (around_.own().role == Role::kSource && voter_set_.is_mostly_revoked() &&
                            voter_set_.needs_bootstrap(now) && log_.keepers().size() > 1);
  if ((!voter_set_.propose_reconfiguration(now) && !wants_round) || !coordinator_.is_idle() ||
      !own_changes_.allow(now))
    return;
  const auto draft = [this](LocalTime at) {
    const std::optional<VoterSet::Proposal> proposal = voter_set_.propose_reconfiguration(at);
    return proposal ? std::optional(Coordinator::Draft::of(*proposal)) : std::nullopt;
  };
  coordinator_.submit(now, draft, 3s, ignore);
}

void Replica::answer_plea(LocalTime now, const Peer& from, ByteView body) {
  using Told = std::tuple<std::vector<KnownServer>, std::optional<LogMark>>;
  auto [admitted, mark] = decode_body<Told>(body).value_or(Told{});
  if (around_.gossip.differs_in_revocations(from)) admitted.clear();
  note_folder(now, admitted, mark);
  if (around_.own().role != Role::kSource || !voter_set_.needs_bootstrap(now)) return;
  // Each source becomes a lone keeper by its own vote, so the one that has the command does.
  if (from.role() == Role::kSource && log_.keepers().size() == 1 && !log_.is_kept_here_alone())
    return;
  if (coordinator_.is_idle()) return coordinator_.submit(now, no_entry, 5s, ignore);
  around_.courier.send(now, from.id, Letter::kWhyNoBootstrap, std::tuple(coordinator_.hindrance()));
}

void Replica::review(LocalTime now, const Peer& peer) {
  if (!is_revising()) exchange_.review(now, peer);
}

void Replica::put_letter_off(NodeId from, Letter kind, Bytes body) {
  const std::pair key(from, kind);
  if (!waiting_letters_.insert_or_assign(key, std::move(body)).second) return;
  waiting_.emplace_back([this, key](LocalTime at) {
    Bytes letter = std::move(waiting_letters_.extract(key).mapped());
    if (const Peer* peer = around_.links.find(key.first))
      handle_letter(at, *peer, key.second, std::move(letter));
  });
}

void Replica::handle_letter(LocalTime now, const Peer& from, Letter kind, Bytes body) {
  if (is_revising() && kind != Letter::kAskView)
    return put_letter_off(from.id, kind, std::move(body));
  const bool is_from_server = from.role() != Role::kEdge;
  if (kind == Letter::kSealedLog) {
    take(now, copies_.open(from.id, body), {});
  } else if (kind < Letter::kVoteQuestion) {
    exchange_.handle_letter(now, from, kind, body);
    if (kind == Letter::kProofOfLog) note_proof();
  } else if (!is_from_server) {
    return;
  } else if (kind == Letter::kVoteQuestion) {
    if (auto question = decode_body<VoteQuestion>(body))
      voter_.ask(now, from.id, *std::move(question));
  } else if (kind == Letter::kVoteAnswer) {
    if (auto answer = decode_body<VoteAnswer>(body))
      coordinator_.handle_answer(now, from.id, *std::move(answer));
  } else if (kind == Letter::kAskCandidacy || kind == Letter::kCandidacy) {
    if (voter_set_.handle_letter(from, kind, body)) coordinator_.begin_again();
  } else if (kind == Letter::kLeastLatencies) {
    needs_.handle_letter(from, body);
  } else if (kind == Letter::kAskBootstrap) {
    answer_plea(now, from, body);
  } else if (kind == Letter::kWhyNoBootstrap && from.role() == Role::kSource) {
    const auto [why] = decode_body<std::tuple<std::string>>(body).value_or(std::tuple(""));
    coordinator_.note_sources_doubt(now, why);
  }
}

void Replica::forget(NodeId peer) {
  exchange_.forget(peer);
  copies_.forget(peer);
  voter_set_.forget(peer);
  needs_.forget(peer);
}

void Replica::advance(LocalTime now) {
  if (is_revising() || std::exchange(is_advancing_, true)) return;
  for (bool has_moved = true; has_moved && !is_revising();) {
    for (auto& [proposer, answer] :
         voter_.take_answers(now, [this](LocalTime at) { return doubt_of_vote(at); })) {
      if (proposer == around_.own().id()) {
        coordinator_.handle_answer(now, proposer, std::move(answer));
      } else {
        around_.courier.send(now, proposer, Letter::kVoteAnswer, answer);
      }
    }
    has_moved = coordinator_.advance(now, saving_.is_stored());
  }
  // A candidacy would make a voting key, in place of the one on the disk.
  if (unread_ == Unread::kNothing) voter_set_.advance(now);
  answer_surveys(now);
  answer_confirmed(now);
  is_advancing_ = false;
}

void Replica::leave_copies(LocalTime now) {
  if (around_.own().role != Role::kSource || around_.live_servers(now).size() > 1) return;
  // An edge's copy must not be replaced before this source has heard of it, nor later win over what
  // the other server has confirmed.
  const bool is_only = log_.keepers().size() < 3 && !census_.has_witness();
  if (is_only ? voter_.has_forgotten_nothing() || copies_.unheard().empty()
              : coordinator_.awaited(now, log_.position(), true).empty()) {
    copies_.leave(now, is_only);
  }
}

void Replica::tick(LocalTime now) {
  started_at_ = std::min(started_at_, now);
  if (is_revising()) return;
  if (!log_.keepers().empty() && saving_.is_stored()) old_records_.clear();
  census_.tick(now);
  exchange_.tick(now);
  copies_.tick(now);
  if (!log_.keepers().empty()) needs_.tell(now);
  if (now < read_at_ + kReaderStays) {
    for (const Keeper& keeper : log_.keepers()) around_.reach(now, keeper.id(), keeper.address);
  }
  if (unread_ != Unread::kNothing) return;
  leave_copies(now);
  propose_file(now);
  if (!is_revising()) review_keepers(now);
}

}  // namespace lockstep
