#pragma once

// The proposer's side of Paxos. It takes changes through the vote, one at a time, at whichever
// server they are given. A change that loses its place is drafted again on the new head, if its
// author is here to sign it.

#include <deque>

#include "core/base/random.h"
#include "core/control/voter_set.h"

namespace lockstep {

struct Outcome {
  enum class Kind : std::uint8_t {
    /// It is not in the log, and never will be.
    kRefused,
    /// It is stored; see VoterSet::awaited().
    kDone,
    /// Another entry has taken its place, so it may be made again.
    kOvertaken,
    /// It may yet take the place that it was made for, but no later one.
    kUnknown,
  };

  Kind kind = Kind::kRefused;
  /// Why it is not done.
  std::string reason;
  /// The entry's index, if one was made.
  std::uint64_t index = 0;
  /// The change's, if this server has drafted it. It does not travel.
  std::string summary;

  static auto fields(auto& self) { return std::tie(self.kind, self.reason, self.index); }
};

class Coordinator {
 public:
  struct Draft {
    /// It is run aside, with a copy of the log. It may throw RefusedChange, or AlreadySo.
    std::function<Change(const DecisionLog&)> change;
    std::optional<DecisionLog::Reconfiguration> reconfiguration;

    static Draft of(VoterSet::Proposal proposal) {
      return {[change = std::move(proposal.change)](const DecisionLog&) { return change; },
              std::move(proposal.reconfiguration)};
    }
  };
  /// Called with a head that a majority has just shown to be the newest. It says what is to follow
  /// that, or nothing if no entry is wanted, or throws RefusedChange.
  using Drafter = std::function<std::optional<Draft>(LocalTime)>;
  using Report = std::function<void(LocalTime, const Outcome&)>;

  struct Hooks {
    /// Puts a certified entry into the log, and then calls back. No job comes or goes in between.
    std::function<void(LocalTime, SignedEntry, std::function<void(LocalTime)>)> commit;
    /// Why this source must not yet bootstrap or decide alone, or nothing.
    std::function<std::string(LocalTime)> doubt;
    /// Why the head may not be the newest, though the voters say so; or nothing.
    std::function<std::string(LocalTime)> doubt_of_head;
    /// The edges for want of which an only server's entry is not yet confirmed.
    std::function<std::vector<Keeper>(const Position&)> awaited_edges;
  };

  Coordinator(Neighbourhood& around, const DecisionLog& log, Examiner& examiner, Voter& voter,
              Census& census, VoterSet& voter_set, Hooks hooks, const SecretSeed& seed)
      : around_(around),
        log_(log),
        examiner_(examiner),
        voter_(voter),
        census_(census),
        voter_set_(voter_set),
        hooks_(std::move(hooks)),
        secrets_(seed) {}

  /// `report` is called once, within `patience` and the time that it takes to draft.
  void submit(LocalTime now, Drafter drafter, Duration patience, Report report);
  /// For an entry that is signed already, and may follow only the head with the hash `parent`.
  void submit(LocalTime now, SignedEntry entry, const Digest& parent, Duration patience,
              Report report);
  /// Reports once a majority has stored an entry that needed no vote.
  void await_storing(LocalTime now, const Position& entry, Duration patience, Report report);
  /// The hosts that have yet to store the log up to there, for it to be confirmed.
  std::vector<Keeper> awaited(LocalTime now, const Position& entry, bool is_log_stored);
  /// Starts the vote again, in a new ballot.
  void begin_again() { round_.reset(); }
  [[nodiscard]] bool is_idle() const { return jobs_.empty(); }
  /// What the first job waits for.
  [[nodiscard]] std::string hindrance() const;
  /// Takes the hindrance() of a source that was asked to bootstrap.
  void note_sources_doubt(LocalTime now, const std::string& why) {
    sources_doubt_ = {now, why.substr(0, 1000)};
  }

  void handle_answer(LocalTime now, NodeId from, VoteAnswer answer);
  /// Call it whenever anything may have changed.
  /// Returns whether it has asked this node's own Voter, or changed the log.
  bool advance(LocalTime now, bool is_log_stored);

 private:
  /// The next entry, or else why there is none.
  struct Drafted {
    std::optional<SignedEntry> entry;
    Examiner::Finding finding;
    std::string summary;
    /// What AlreadySo has said, if the entry is only its fence.
    std::string already_so;
  };
  struct Job {
    /// Empty for an entry that is signed already.
    Drafter drafter;
    Report report;
    LocalTime deadline;
    /// The parent of an entry that cannot be drafted again.
    std::optional<Digest> only_after;
    /// The last entry that was put to the vote, and the head that it was to follow.
    std::optional<SignedEntry> entry;
    Position head;
    std::string objection;
    /// Since the head last moved.
    unsigned rounds_lost = 0;
    std::shared_ptr<const SignedEntry> given;
    /// For `head`.
    Later<Drafted> drafted;
    /// Set while it waits for that.
    std::optional<LocalTime> drafting_since;

    /// Gives up `report`, for one that says what was drafted too.
    Report take_report();
  };
  struct Storing {
    Position entry;
    LocalTime deadline;
    Report report;
  };
  struct Round {
    VoteQuestion question;
    /// In a bootstrap, the voters' keys are empty.
    std::vector<Keeper> voters;
    std::vector<Keeper> witnesses;
    Proposer proposer;
    LocalTime began;
    LocalTime asked_at = kLongAgo;
    /// Set once a voter has promised a higher ballot.
    LocalTime retry_at = kNever;
    /// The answers of the voters that agree to the present question.
    std::map<size_t, VoteAnswer> answers;
    /// Promises whose entries have yet to be examined.
    std::map<NodeId, VoteAnswer> unexamined;
    Later<Drafted> bootstrap;
  };

  void finish(LocalTime now, const Outcome& outcome);
  /// Returns whether the first job has come to its end.
  bool settle_job(LocalTime now);
  void begin_round(LocalTime now, bool is_bootstrap);
  /// A voter may have lost what it once stored. These servers could then hold a confirmed entry
  /// that nobody in this round knows of, so its promise counts only if there are none.
  [[nodiscard]] std::vector<Keeper> unheard_by(size_t voter) const;
  /// Each returns whether it did.
  bool ask_voters(LocalTime now);
  bool propose(LocalTime now);
  /// It is signed by this server.
  Later<Drafted> draft_aside(LocalTime now, Draft draft);
  /// Nothing until it is done. Throws RefusedChange.
  std::optional<SignedEntry> entry_of(const Later<Drafted>& drafted);
  /// Nothing while it waits for candidates, or for the draft.
  std::optional<SignedEntry> draft_bootstrap(LocalTime now);
  /// Nothing while it waits for the draft, or if the job wants no entry. Throws RefusedChange.
  std::optional<SignedEntry> draft_job(LocalTime now);
  /// For a promise that tells of a vote. If that is not known yet, the promise is kept until it is.
  bool has_sound_entry(NodeId from, const VoteAnswer& promise);
  void commit(LocalTime now);
  void ask_source_to_bootstrap(LocalTime now);
  void review_storing(LocalTime now, bool is_log_stored);

  Neighbourhood& around_;
  const DecisionLog& log_;
  Examiner& examiner_;
  Voter& voter_;
  Census& census_;
  VoterSet& voter_set_;
  Hooks hooks_;
  SecretSource secrets_;
  std::deque<Job> jobs_;
  std::vector<Storing> storing_;
  std::optional<Round> round_;
  /// The highest round that has been seen in the vote on this head.
  std::uint64_t highest_round_ = 0;
  std::string doubt_;
  std::pair<LocalTime, std::string> sources_doubt_{kLongAgo, ""};
  RateLimit pleas_{1s};
};

}  // namespace lockstep
