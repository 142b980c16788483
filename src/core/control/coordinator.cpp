#include "core/control/coordinator.h"

#include <fmt/format.h>

#include "core/base/ensure.h"
#include "core/control/already_so.h"

namespace lockstep {
namespace {

using enum Outcome::Kind;

constexpr size_t kMostJobs = 64;
constexpr Duration kAskAgain = 1s;
/// Proposers that outbid each other wait at random, for up to this times their earlier losses. A
/// first loss costs no wait, since it is mostly to a ballot that has long been given up.
constexpr Duration kBackOff = 400ms;
/// For the servers that could be keepers to say so, unless two relays have.
constexpr Duration kWaitForCandidates = 2s;
/// An entry that is chosen is worth waiting for.
constexpr Duration kLeastWaitForDisks = 3s;

bool is_by(const Keeper& keeper, const VoteAnswer& answer, const PublicKey& authority) {
  const std::optional<Candidacy>& proof = answer.candidacy;
  if (keeper.has_key()) return answer.voting_key == keeper.voting_key && !proof;
  return proof && proof->certificate.name == keeper.name &&
         proof->voting_key == answer.voting_key && proof->is_genuine(authority);
}

}  // namespace

void Coordinator::submit(LocalTime now, Drafter drafter, Duration patience, Report report) {
  if (jobs_.size() == kMostJobs) return report(now, {kRefused, "too many changes are waiting"});
  jobs_.push_back({std::move(drafter), std::move(report), now + patience});
}

void Coordinator::submit(LocalTime now, SignedEntry entry, const Digest& parent, Duration patience,
                         Report report) {
  const size_t waiting = jobs_.size();
  submit(now, {}, patience, std::move(report));
  if (jobs_.size() == waiting) return;
  jobs_.back().only_after = parent;
  jobs_.back().given = std::make_shared<SignedEntry>(std::move(entry));
}

void Coordinator::await_storing(LocalTime now, const Position& entry, Duration patience,
                                Report report) {
  storing_.push_back({entry, now + patience, std::move(report)});
}

Coordinator::Report Coordinator::Job::take_report() {
  if (!drafted || !*drafted) return std::move(report);
  return [report = std::move(report), summary = (*drafted)->summary,
          already_so = (*drafted)->already_so](LocalTime now, Outcome outcome) {
    if (outcome.kind == kDone && !already_so.empty()) outcome = {kRefused, already_so};
    outcome.summary = summary;
    report(now, outcome);
  };
}

void Coordinator::finish(LocalTime now, const Outcome& outcome) {
  const Report report = jobs_.front().take_report();
  jobs_.pop_front();
  round_.reset();
  report(now, outcome);
}

std::string Coordinator::hindrance() const {
  if (!jobs_.front().objection.empty()) return jobs_.front().objection;
  if (!round_ || !doubt_.empty()) return doubt_;
  for (const auto& [voter, answer] : round_->answers) {
    if (!round_->proposer.awaits(voter) ||
        round_->answers.size() < majority_of(round_->voters.size()))
      continue;
    return fmt::format(
        "{} has not heard from {} since it started, and may lack a change that was confirmed. If "
        "that server is gone for good, {}run `lockstep keepers --renew`",
        round_->voters[voter].name, names_of(unheard_by(voter)),
        round_->voters.size() == 1 ? "revoke it, or "
                                   : "revoke it and name the admitting key, or ");
  }
  std::vector<std::string> silent;
  for (size_t index = 0; const Keeper& voter : round_->voters) {
    if (round_->proposer.awaits(index++)) silent.push_back(voter.name);
  }
  if (silent.empty()) return "this node's disk does not take its voting key";
  if (round_->question.is_bootstrap) {
    return fmt::format(
        "the log has no keepers yet, and too few servers can choose them: {} did not "
        "answer, or cannot write to a disk",
        fmt::join(silent, ", "));
  }
  return fmt::format(
      "most of the log's keepers are needed, and {} did not vote. If they or their disks are lost "
      "for good, run `lockstep keepers --renew`",
      fmt::join(silent, ", "));
}

bool Coordinator::settle_job(LocalTime now) {
  Job& job = jobs_.front();
  if (job.entry && log_.contains(job.entry->position())) {
    await_storing(now, job.entry->position(), std::max(job.deadline - now, kLeastWaitForDisks),
                  job.take_report());
    jobs_.pop_front();
    return true;
  }
  if (job.entry && !log_.contains(job.head)) {
    // The entry may have been chosen, and be part of what a new generation begins with.
    finish(now, {kUnknown, "the log was renewed or replaced during the vote"});
    return true;
  }
  if (job.head != log_.position()) {
    job.entry.reset();
    job.drafted.reset();
  }
  // A change that takes longer to draft than its job may last must still be made.
  if (job.drafting_since) job.deadline += now - *job.drafting_since;
  job.drafting_since = job.drafted && !*job.drafted ? std::optional(now) : std::nullopt;
  if (job.only_after && job.only_after != log_.position().hash) {
    finish(now, {kOvertaken, "another change came first"});
  } else if (now >= job.deadline) {
    finish(now, {job.entry ? kUnknown : kRefused, hindrance()});
  } else {
    return false;
  }
  return true;
}

bool Coordinator::advance(LocalTime now, bool is_log_stored) {
  while (!jobs_.empty() && settle_job(now)) {
  }
  review_storing(now, is_log_stored);
  if (round_ && round_->question.head != log_.position()) {
    round_.reset();
    highest_round_ = 0;
    if (!jobs_.empty()) jobs_.front().rounds_lost = 0;
  }
  if (jobs_.empty()) return false;

  const bool is_bootstrap = voter_set_.needs_bootstrap(now);
  const bool lacks_keepers = is_bootstrap || log_.keepers().size() == 1;
  if (lacks_keepers) voter_set_.gather(now);
  doubt_.clear();
  if (lacks_keepers && around_.own().role == Role::kSource) {
    doubt_ = hooks_.doubt(now);
  } else if (is_bootstrap) {
    doubt_ = "no source answers this node, and one is needed to choose the log's keepers";
    if (now < sources_doubt_.first + (3 * kAskAgain))
      doubt_ = "the source cannot choose the log's keepers: " + sources_doubt_.second;
    ask_source_to_bootstrap(now);
  }
  if (lacks_keepers && !is_bootstrap && round_ && now > round_->began + kAskAgain) {
    // It may have lost its voting key, and can then bootstrap again.
    ask_source_to_bootstrap(now);
  }
  if (!doubt_.empty()) {
    round_.reset();
    return false;
  }
  if (!round_ || round_->question.is_bootstrap != is_bootstrap || now >= round_->retry_at)
    begin_round(now, is_bootstrap);
  for (auto& [voter, answer] : std::exchange(round_->unexamined, {}))
    handle_answer(now, voter, std::move(answer));
  if (round_->proposer.is_chosen()) {
    commit(now);
    return true;
  }
  return (round_->proposer.may_propose() && propose(now)) || ask_voters(now);
}

void Coordinator::ask_source_to_bootstrap(LocalTime now) {
  if (!pleas_.allow(now)) return;
  for (const Peer* peer : around_.live_servers(now)) {
    if (peer->role() == Role::kSource)
      around_.courier.send(now, peer->id, Letter::kAskBootstrap, census_.folder(), census_.mark());
  }
}

void Coordinator::begin_round(LocalTime now, bool is_bootstrap) {
  std::vector<Keeper> witnesses = voter_set_.witnesses(now);
  std::vector<Keeper> voters = is_bootstrap ? witnesses : log_.keepers();
  if (is_bootstrap && voters.size() < 3)
    voters = {log_.keepers().empty() ? witnesses.front() : Keeper{around_.own().name}};
  const Ballot ballot{++highest_round_, secrets_.next_number()};
  const Proposer proposer(ballot, voters.size());
  round_ = {{log_.position(), is_bootstrap, ballot},
            std::move(voters),
            std::move(witnesses),
            proposer,
            now};
}

std::vector<Keeper> Coordinator::unheard_by(size_t voter) const {
  if (round_->answers.at(voter).has_forgotten_nothing) return {};
  const std::vector<NodeId>& heard = round_->answers.at(voter).caught_up_with;
  std::vector<Keeper> unheard = round_->witnesses;
  std::erase_if(unheard, [&](const Keeper& witness) {
    const auto is_it = [&](size_t one) { return round_->voters[one].name == witness.name; };
    // A log begins only once so many have answered that they would know of a server that has run.
    const bool is_spare = log_.keepers().empty() ? !census_.has_run(witness.name)
                                                 : census_.holds_nothing(witness.name);
    return std::ranges::count(heard, witness.id()) > 0 || is_spare ||
           census_.is_surely_gone(witness.name) ||
           std::ranges::any_of(std::views::keys(round_->answers), is_it);
  });
  if (1 + unheard.size() < majority_of(round_->witnesses.size())) unheard.clear();
  return unheard;
}

bool Coordinator::ask_voters(LocalTime now) {
  Round& round = *round_;
  const bool is_first_time = round.asked_at == kLongAgo;
  if (now < round.asked_at + kAskAgain) return false;
  round.asked_at = now;
  for (size_t index = 0; const Keeper& voter : round.voters) {
    if (!round.proposer.awaits(index++)) continue;
    around_.reach(now, voter.id(), voter.address);
    if (voter.id() == around_.own().id()) {
      voter_.ask(now, voter.id(), round.question);
    } else if (is_first_time || !around_.courier.is_sending(voter.id(), Letter::kVoteQuestion)) {
      around_.courier.send(now, voter.id(), Letter::kVoteQuestion, round.question);
    }
  }
  return true;
}

Later<Coordinator::Drafted> Coordinator::draft_aside(LocalTime now, Draft draft) {
  return around_.aside.later([draft = std::move(draft), log = log_,
                              key = around_.links.credentials(), date = around_.date(now),
                              nonce = secrets_.next_number()] {
    Drafted drafted{.finding = {"", log}};
    try {
      Change change;
      try {
        change = draft.change(log);
        drafted.summary = change.summary;
      } catch (const AlreadySo& refusal) {
        change = refusal.fence();
        drafted.already_so = refusal.what();
      }
      change.date = date;
      change.nonce = nonce;
      drafted.entry = log.draft(change, key, draft.reconfiguration);
      drafted.finding = Examiner::Finding::of(log, *drafted.entry);
    } catch (const RefusedChange& refusal) {
      drafted.finding.fault = refusal.what();
    }
    return drafted;
  });
}

std::optional<SignedEntry> Coordinator::entry_of(const Later<Drafted>& drafted) {
  if (!*drafted) {
    doubt_ = "this server is still working the change out";
    return std::nullopt;
  }
  const auto& [entry, finding, summary, already_so] = **drafted;
  if (!entry || !finding.fault.empty()) throw RefusedChange(finding.fault);
  examiner_.note(*entry, finding);
  return entry;
}

std::optional<SignedEntry> Coordinator::draft_bootstrap(LocalTime now) {
  if (round_->bootstrap) return entry_of(round_->bootstrap);
  const auto candidates = voter_set_.candidates(now);
  const bool has_enough =
      voter_set_.gather(now) ||
      (candidates.size() >= 3 && candidates[2].second.certificate.role == Role::kRelay);
  if (!has_enough && now <= round_->began + kWaitForCandidates) return std::nullopt;
  std::optional<VoterSet::Proposal> proposal = voter_set_.propose_bootstrap(now);
  if (!proposal) return std::nullopt;
  return entry_of(round_->bootstrap = draft_aside(now, Draft::of(*std::move(proposal))));
}

std::optional<SignedEntry> Coordinator::draft_job(LocalTime now) {
  // It is drafted once for each head, so that only one entry can be this job's.
  Job& job = jobs_.front();
  if (job.entry) return job.entry;
  if (!job.drafted) {
    job.head = log_.position();
    if (job.given) {
      job.drafted = around_.aside.later([log = log_, given = job.given] {
        return Drafted{*given, Examiner::Finding::of(log, *given)};
      });
    } else if (std::optional<Draft> draft = job.drafter(now)) {
      job.drafted = draft_aside(now, *std::move(draft));
    } else {
      return std::nullopt;
    }
    job.drafting_since = now;
  }
  std::optional<SignedEntry> entry = entry_of(job.drafted);
  if (!entry) return std::nullopt;
  const std::string objection =
      objection_to_author(*entry, log_, around_.revocations, around_.date(now));
  if (!objection.empty()) throw RefusedChange(objection);
  return job.entry = std::move(entry);
}

bool Coordinator::propose(LocalTime now) {
  Round& round = *round_;
  VoteQuestion& question = round.question;
  if (const std::optional<Digest> bound = round.proposer.bound_value()) {
    for (const auto& [voter, answer] : round.answers) {
      if (!answer.box.accepted || answer.box.accepted->value != *bound) continue;
      question.entry = answer.entry;
      question.earlier_vote = {static_cast<std::uint8_t>(voter), answer.vote, answer.candidacy};
      question.earlier_ballot = answer.box.accepted->ballot;
    }
  } else {
    if (doubt_ = hooks_.doubt_of_head(now); !doubt_.empty()) return false;
    if (round.witnesses.size() == 1) census_.note_alone();
    try {
      question.entry = question.is_bootstrap ? draft_bootstrap(now) : draft_job(now);
    } catch (const RefusedChange& refusal) {
      finish(now, {kRefused, refusal.what()});
      return true;
    }
    if (!question.entry && (question.is_bootstrap || jobs_.front().drafted)) return false;
    if (!question.entry) {
      finish(now, {kDone});
      return true;
    }
  }
  ensure(question.entry.has_value(), "a promise that binds a ballot comes with its entry");
  round.proposer.propose(question.entry->hash());
  round.answers.clear();
  round.asked_at = kLongAgo;
  return ask_voters(now);
}

bool Coordinator::has_sound_entry(NodeId from, const VoteAnswer& promise) {
  if (!promise.entry || promise.entry->hash() != promise.box.accepted->value) return false;
  const Later<Examiner::Finding> finding = examiner_.examine(*promise.entry);
  if (!*finding) round_->unexamined[from] = promise;
  return *finding && (*finding)->fault.empty();
}

void Coordinator::handle_answer(LocalTime now, NodeId from, VoteAnswer answer) {
  if (!round_ || jobs_.empty()) return;
  Round& round = *round_;
  const VoteQuestion& question = round.question;
  const auto voter = std::ranges::find(round.voters, from, &Keeper::id);
  if (voter == round.voters.end() || answer.head != question.head ||
      answer.head != log_.position() || answer.ballot != question.ballot ||
      answer.is_bootstrap != question.is_bootstrap ||
      (!question.is_bootstrap && !is_by(*voter, answer, around_.links.credentials().authority))) {
    return;
  }
  if (!answer.objection.empty()) jobs_.front().objection = answer.objection.substr(0, 1000);
  if (answer.box.promised > question.ballot) {
    // One voter's word must not put the next ballot beyond what the others will promise.
    highest_round_ = std::clamp(answer.box.promised.round, highest_round_, highest_round_ + 1000);
    if (round.retry_at != kNever) return;
    const auto longest =
        static_cast<std::uint64_t>((kBackOff * jobs_.front().rounds_lost++).count());
    round.retry_at = now + Duration(secrets_.next_number() % (longest + 1));
    return;
  }
  const auto index = static_cast<size_t>(voter - round.voters.begin());
  const std::optional<Acceptance>& accepted = answer.box.accepted;
  if (!round.proposer.awaits(index) ||
      (accepted && !is_vote_by(answer.voting_key, *accepted, answer.vote))) {
    return;
  }
  if (accepted && !question.entry && !has_sound_entry(from, answer)) return;
  if (question.entry ? accepted != round.proposer.proposal()
                     : answer.box.promised != question.ballot)
    return;
  round.answers[index] = std::move(answer);
  for (const auto& [one, given] : round.answers) {
    if (question.entry || unheard_by(one).empty()) round.proposer.hear(one, given.box);
  }
}

void Coordinator::commit(LocalTime now) {
  const Round round = *std::exchange(round_, std::nullopt);
  SignedEntry entry = round.question.entry.value();
  entry.ballot = round.question.ballot;
  entry.votes.clear();
  const bool bears_votes = !entry.read_header().is_unvoted;
  for (const auto& [voter, answer] : round.answers) {
    if (bears_votes && entry.votes.size() < majority_of(round.voters.size()))
      entry.votes.push_back({static_cast<std::uint8_t>(voter), answer.vote, answer.candidacy});
  }
  const Position place = entry.position();
  hooks_.commit(now, std::move(entry), [this, place](LocalTime at) {
    if (!log_.contains(place)) finish(at, {kRefused, "the keepers chose what is void"});
  });
}

std::vector<Keeper> Coordinator::awaited(LocalTime now, const Position& entry, bool is_log_stored) {
  const std::vector<Keeper> servers = voter_set_.awaited(now, [&](const Keeper& keeper) {
    if (keeper.id() == around_.own().id()) return is_log_stored;
    around_.reach(now, keeper.id(), keeper.address);
    const Peer* peer = around_.links.find(keeper.id());
    const auto word = peer != nullptr ? around_.gossip.word_of(*peer) : std::nullopt;
    return word && word->is_stored && word->position >= entry && log_.contains(word->position);
  });
  return servers.empty() ? hooks_.awaited_edges(entry) : servers;
}

void Coordinator::review_storing(LocalTime now, bool is_log_stored) {
  for (Storing& waiting : std::exchange(storing_, {})) {
    const std::vector<Keeper> lacking = awaited(now, waiting.entry, is_log_stored);
    if (log_.contains(waiting.entry) && lacking.empty()) {
      census_.note_confirmed(waiting.entry);
      waiting.report(now, {kDone, "", waiting.entry.index});
    } else if (now >= waiting.deadline) {
      const std::string reason =
          !log_.contains(waiting.entry)
              ? "another branch of the log has replaced it here"
              : fmt::format(
                    "it is in force at this node, but one disk's loss could undo it until {} has "
                    "stored it too. If a host is gone for good, revoke it, or run `lockstep "
                    "keepers "
                    "--renew`",
                    names_of(lacking));
      waiting.report(now, {kUnknown, reason, waiting.entry.index});
    } else {
      storing_.push_back(std::move(waiting));
    }
  }
}

}  // namespace lockstep
