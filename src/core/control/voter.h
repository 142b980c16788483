#pragma once

// The acceptor's side of Paxos. Any server answers, and voter_set.h says whose answers count. It
// answers only about the place after its own head, and only once its log and its answer are on
// disk. Its voting key is made when it is first needed, and is stored with its votes.

#include "core/control/examiner.h"
#include "core/control/log_mark.h"
#include "core/control/neighbourhood.h"
#include "core/control/saving.h"
#include "core/log/log.h"

namespace lockstep {

struct VoteQuestion {
  /// The head that the entry is to follow.
  Position head;
  /// Whether this is the servers' vote on a bootstrap, which is apart from the keepers' own.
  bool is_bootstrap = false;
  Ballot ballot;
  /// The entry to accept. Without one, the question asks for a promise.
  std::optional<SignedEntry> entry;
  /// If the entry has a keeper's vote from an earlier ballot, its author's standing was judged
  /// then, and it may be chosen already.
  std::optional<KeeperVote> earlier_vote;
  Ballot earlier_ballot;

  static auto fields(auto& self) {
    return std::tie(self.head, self.is_bootstrap, self.ballot, self.entry, self.earlier_vote,
                    self.earlier_ballot);
  }
};

struct VoteAnswer {
  Position head;
  bool is_bootstrap = false;
  /// The ballot that was asked about.
  Ballot ballot;
  BallotBox box;
  PublicKey voting_key{};
  /// The voter's signature on what its box has accepted.
  Signature vote{};
  /// The accepted entry, which comes with a promise.
  std::optional<SignedEntry> entry;
  std::string objection;
  /// The voter's Gossip::caught_up_with(), which comes with a promise.
  std::vector<NodeId> caught_up_with;
  /// See Voter::has_forgotten_nothing().
  bool has_forgotten_nothing = false;
  /// The voter's candidacy, if the log names it as a keeper with no key.
  std::optional<Candidacy> candidacy;

  static auto fields(auto& self) {
    return std::tie(self.head, self.is_bootstrap, self.ballot, self.box, self.voting_key, self.vote,
                    self.entry, self.objection, self.caught_up_with, self.has_forgotten_nothing,
                    self.candidacy);
  }
};

class Voter {
 public:
  Voter(Neighbourhood& around, const DecisionLog& log, Examiner& examiner, const Saving& log_saving,
        const SecretSeed& seed)
      : around_(around),
        log_(log),
        examiner_(examiner),
        log_saving_(log_saving),
        fresh_secret_(seed) {}

  /// Call it after the log has been restored.
  void restore(ByteView saved);
  [[nodiscard]] Bytes save() const { return pack(stored_); }
  Saving saving;

  /// Nothing until the voting key is on disk.
  std::optional<Candidacy> candidacy();
  /// Nothing if it has never needed one.
  [[nodiscard]] std::optional<PublicKey> voting_key() const;

  /// Call it after each change of the log.
  void note_log(const Position& before);
  /// Call it for each candidacy that the log has gained.
  void note_candidacy(const Candidacy& candidacy, bool begins_generation);
  /// Whether this server has run ever since the log took its candidacy. Its disk then cannot be
  /// old.
  [[nodiscard]] bool has_forgotten_nothing() const { return has_forgotten_nothing_; }
  /// Whether it has run ever since the admitting key began this generation with its candidacy.
  [[nodiscard]] bool is_founder() const { return is_founder_; }

  /// The servers that are known to have run. They are stored with the votes.
  [[nodiscard]] const std::vector<KnownServer>& servers() const { return stored_.servers; }
  /// Returns whether that is news.
  bool note_server(const KnownServer& server);
  /// The edges that were left Copies, and the SealedLog::serial of that list. Both are stored too.
  [[nodiscard]] const std::vector<KnownServer>& copy_holders() const {
    return stored_.copy_holders;
  }
  [[nodiscard]] std::uint64_t copy_serial() const { return stored_.copy_serial; }
  void note_copy_holders(std::vector<KnownServer> edges, std::uint64_t serial);
  /// The stored secret that a command has brought to seal Copies with. See
  /// DeskRequest::sources_secret.
  [[nodiscard]] const std::optional<SecretSeed>& sources_secret() const {
    return stored_.sources_secret;
  }
  void note_sources_secret(const SecretSeed& secret) {
    if (std::exchange(stored_.sources_secret, secret) != secret) saving.note_change();
  }
  /// The stored list of the sources that have not replaced this keeper, each with the date up to
  /// which this server's keys were then revoked.
  [[nodiscard]] const std::vector<KnownServer>& cleared() const { return stored_.cleared; }
  void note_cleared(const KnownServer& source) {
    if (add_server(stored_.cleared, source)) saving.note_change();
  }
  /// The last entry that this server has accepted as a keeper.
  [[nodiscard]] const std::optional<SignedEntry>& accepted() const {
    return stored_.on_entry.entry;
  }
  /// Whether it has accepted an entry to follow its head, in a vote in which it counts.
  [[nodiscard]] bool has_open_vote() const;

  /// It replaces the last question of that proposer, which may be this node.
  void ask(LocalTime now, NodeId proposer, VoteQuestion question);
  /// The answers that may now be given, and to whom. It refuses while `doubt` gives a reason.
  std::vector<std::pair<NodeId, VoteAnswer>> take_answers(
      LocalTime now, const std::function<std::string(LocalTime)>& doubt);

 private:
  struct Box {
    BallotBox votes;
    std::optional<SignedEntry> entry;

    static auto fields(auto& self) { return std::tie(self.votes, self.entry); }
  };
  struct Stored {
    std::optional<Digest> secret;
    Position head;
    Box on_entry;
    Box on_bootstrap;
    std::vector<KnownServer> servers;
    std::vector<KnownServer> copy_holders;
    std::optional<SecretSeed> sources_secret;
    std::vector<KnownServer> cleared;
    std::uint64_t copy_serial = 0;

    static auto fields(auto& self) {
      return std::tie(self.secret, self.head, self.on_entry, self.on_bootstrap, self.servers,
                      self.copy_holders, self.sources_secret, self.cleared, self.copy_serial);
    }
  };
  struct Asked {
    VoteQuestion question;
    LocalTime at;
    std::optional<VoteAnswer> answer;
    /// Of the question's entry.
    Later<Examiner::Finding> finding;
  };

  const SigningKey& key();
  void empty_boxes(const Position& head);
  [[nodiscard]] std::uint64_t run() const;
  /// This server's place among the keepers. Null unless its vote counts.
  [[nodiscard]] const Keeper* own_keeper() const;
  VoteAnswer consider(LocalTime now, const Asked& asked);
  [[nodiscard]] std::string objection_to(LocalTime now, const Asked& asked) const;

  Neighbourhood& around_;
  const DecisionLog& log_;
  Examiner& examiner_;
  const Saving& log_saving_;
  SecretSeed fresh_secret_;
  Stored stored_;
  std::optional<SigningKey> key_;
  std::map<NodeId, Asked> asked_;
  bool has_forgotten_nothing_ = false;
  bool is_founder_ = false;
};

/// Why no keeper should vote for the entry at `date`, though the log would take it. Empty if there
/// is no reason.
std::string objection_to_author(const SignedEntry& entry, const DecisionLog& log,
                                const RevocationSet& revocations, UtcTime date);

/// Whether the keeper is revoked, or a plan that is in force has no such server.
bool has_left(const Keeper& keeper, const RevocationSet& revocations, const FactMap& facts);

}  // namespace lockstep
