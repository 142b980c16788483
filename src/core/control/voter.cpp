#include "core/control/voter.h"

#include <fmt/format.h>

#include "core/base/ensure.h"
#include "core/control/known_operators.h"
#include "core/control/rules.h"
#include "core/control/switches.h"

namespace lockstep {
namespace {

constexpr Duration kQuestionLasts = 10s;

}  // namespace

bool has_left(const Keeper& keeper, const RevocationSet& revocations, const FactMap& facts) {
  const auto planned = facts.get<HostFact>(fact::key(fact::kHost, keeper.name));
  return revocations.covers(keeper.name, keeper.issued) ||
         (!facts.under(fact::kHost).empty() && (!planned || planned->role == Role::kEdge));
}

void Voter::restore(ByteView saved) {
  Stored other = unpack<Stored>(saved).value_or(Stored{});
  if (key_) {
    // What this run has promised outranks a disk that has turned up since.
    saving.note_change();
  } else if (other.head <= log_.position()) {
    // Otherwise the log has gone back, and with it the votes that made it.
    std::swap(stored_, other);
    if (stored_.secret) key_.emplace(*stored_.secret);
  }
  for (const KnownServer& server : other.servers) note_server(server);
  for (const KnownServer& edge : other.copy_holders) add_server(stored_.copy_holders, edge);
  stored_.copy_serial = std::max(stored_.copy_serial, other.copy_serial);
}

const SigningKey& Voter::key() {
  if (key_) return *key_;
  stored_.secret = fresh_secret_;
  saving.note_change();
  return key_.emplace(fresh_secret_);
}

std::optional<PublicKey> Voter::voting_key() const {
  return key_ ? std::optional(key_->public_key()) : std::nullopt;
}

std::optional<Candidacy> Voter::candidacy() {
  const PublicKey& voting_key = key().public_key();
  if (!saving.is_stored()) return std::nullopt;
  Candidacy own = Candidacy::of(around_.links.credentials(), voting_key);
  own.run = run();
  return own;
}

std::uint64_t Voter::run() const {
  return SecretSource(keyed_digest(fresh_secret_, bytes_of("run"))).next_number();
}

void Voter::empty_boxes(const Position& head) {
  stored_.head = head;
  stored_.on_entry = stored_.on_bootstrap = {};
}

void Voter::note_log(const Position& before) {
  if (!log_.contains(before)) has_forgotten_nothing_ = is_founder_ = false;
  if (stored_.head <= log_.position()) return;
  // The log has gone back to places on which this key may have voted, so the key must not count.
  empty_boxes({});
  stored_.secret.reset();
  key_.reset();
  asked_.clear();
  fresh_secret_ = keyed_digest(fresh_secret_, bytes_of("next voting key"));
  saving.note_change();
}

void Voter::note_candidacy(const Candidacy& candidacy, bool begins_generation) {
  if (candidacy.run != run()) return;
  has_forgotten_nothing_ = true;
  if (!begins_generation) return;
  is_founder_ = true;
  note_copy_holders({}, stored_.copy_serial);
}

const Keeper* Voter::own_keeper() const {
  const auto own = std::ranges::find(log_.keepers(), around_.own().name, &Keeper::name);
  const bool counts =
      own != log_.keepers().end() && (!own->has_key() || own->voting_key == voting_key());
  return counts ? &*own : nullptr;
}

bool Voter::note_server(const KnownServer& server) {
  if (!add_server(stored_.servers, server)) return false;
  saving.note_change();
  return true;
}

void Voter::note_copy_holders(std::vector<KnownServer> edges, std::uint64_t serial) {
  if (edges != stored_.copy_holders || serial != stored_.copy_serial) saving.note_change();
  stored_.copy_serial = serial;
  stored_.copy_holders = std::move(edges);
}

bool Voter::has_open_vote() const {
  return stored_.head == log_.position() &&
         (stored_.on_bootstrap.entry || (stored_.on_entry.entry && own_keeper() != nullptr));
}

void Voter::ask(LocalTime now, NodeId proposer, VoteQuestion question) {
  asked_[proposer] = {std::move(question), now};
}

std::vector<std::pair<NodeId, VoteAnswer>> Voter::take_answers(
    LocalTime now, const std::function<std::string(LocalTime)>& doubt) {
  std::erase_if(asked_, [now](const auto& one) { return now > one.second.at + kQuestionLasts; });
  for (auto& [proposer, asked] : asked_) {
    const VoteQuestion& question = asked.question;
    if (asked.answer || question.head != log_.position() || !log_saving_.is_stored()) continue;
    if (question.entry && !asked.finding) asked.finding = examiner_.examine(*question.entry);
    if (asked.finding && !*asked.finding) continue;
    asked.answer = {question.head, question.is_bootstrap, question.ballot};
    asked.answer->objection = doubt(now);
    if (asked.answer->objection.empty()) asked.answer = consider(now, asked);
  }
  std::vector<std::pair<NodeId, VoteAnswer>> answers;
  if (!saving.is_stored()) return answers;
  for (auto& [proposer, asked] : asked_) {
    if (asked.answer) answers.emplace_back(proposer, *std::move(asked.answer));
  }
  for (const auto& given : answers) asked_.erase(given.first);
  return answers;
}

VoteAnswer Voter::consider(LocalTime now, const Asked& asked) {
  const VoteQuestion& question = asked.question;
  VoteAnswer answer{question.head, question.is_bootstrap, question.ballot};
  answer.voting_key = key().public_key();
  answer.has_forgotten_nothing = has_forgotten_nothing_;
  if (own_keeper() != nullptr && !own_keeper()->has_key())
    answer.candidacy = Candidacy::of(around_.links.credentials(), answer.voting_key);
  ensure(stored_.head <= question.head, "a voter never returns to a place that it has forgotten");
  if (stored_.head != question.head) empty_boxes(question.head);
  Box& box = question.is_bootstrap ? stored_.on_bootstrap : stored_.on_entry;
  const BallotBox before = box.votes;
  if (!question.entry) {
    if (box.votes.promise(question.ballot)) answer.entry = box.entry;
    std::ranges::copy(around_.gossip.caught_up_with(), std::back_inserter(answer.caught_up_with));
  } else if (answer.objection = objection_to(now, asked); answer.objection.empty()) {
    if (box.votes.accept({question.ballot, question.entry->hash()})) box.entry = question.entry;
  }
  if (box.votes != before) saving.note_change();
  answer.box = box.votes;
  if (box.votes.accepted) answer.vote = sign_vote(key(), *box.votes.accepted);
  return answer;
}

std::string Voter::objection_to(LocalTime now, const Asked& asked) const {
  const VoteQuestion& question = asked.question;
  const SignedEntry& entry = *question.entry;
  // A renewal needs no votes, but by winning them it keeps any other entry from following the head.
  const bool is_bootstrap = entry.read_header().is_unvoted && !log_.is_renewed_by(entry);
  if (question.is_bootstrap != is_bootstrap ||
      (question.is_bootstrap && !entry.is_certified(log_.keepers(), around_.links.credentials()))) {
    return "the keepers may not be replaced without their votes";
  }
  if (const std::string& fault = asked.finding->value().fault; !fault.empty()) return fault;
  const std::optional<KeeperVote>& earlier = question.earlier_vote;
  const bool was_judged =
      earlier && earlier->counts(log_.keepers(), {question.earlier_ballot, entry.hash()},
                                 around_.links.credentials().authority);
  return was_judged || question.is_bootstrap
             ? ""
             : objection_to_author(entry, log_, around_.revocations, around_.date(now));
}

std::string objection_to_author(const SignedEntry& entry, const DecisionLog& log,
                                const RevocationSet& revocations, UtcTime date) {
  const Change change = unpack<Change>(entry.change).value_or(Change{});
  if (is_overdue(change, date)) return "the switch's time passed before the keepers could vote";
  const RightsFile file = unpack<FiledDocument>(change.document).value_or(FiledDocument{}).file;
  for (const std::optional<Certificate>& key : {entry.author, file.signer()}) {
    if (key && revocations.covers(key->name, key->issued))
      return fmt::format("the key of {}, which signed it, is revoked", key->name);
    if (key && is_operator(key->name) && date > key->expires)
      return fmt::format("the key of {} expired at {}", key->name, date_text(key->expires));
    if (key && is_left_out_of_operators(*key, log.facts())) {
      return fmt::format(
          "{} is not among the operators of the plan that was applied last; list that name, and "
          "apply the plan with the admitting key",
          key->name);
    }
  }
  const auto is_gone = [&](const Keeper& keeper) {
    return has_left(keeper, revocations, log.facts());
  };
  const bool is_by_server = entry.author && !is_operator(entry.author->name);
  if (is_by_server && entry.read_header().keepers.size() < log.keepers().size() &&
      std::ranges::none_of(log.keepers(), is_gone)) {
    return "a source may become the only keeper only once another has left";
  }
  return {};
}

}  // namespace lockstep
