#pragma once

// Which servers there are, and which of them may hold a confirmed change that this one lacks.
//
// Any one disk may be old or empty, and any file may be older than the set. So every list counts:
// the log's, the node's files', a command's and the other servers'. None hides another, and only a
// revocation of its latest key strikes a server off. A spare that nobody has met holds nothing,
// but only these can vouch for that:
//  - before there is a log, the admitting key, if its folder has no LogMark;
//  - afterwards, a server that the log itself names.

#include "core/control/voter.h"

namespace lockstep {

class Census {
 public:
  Census(const Neighbourhood& around, const DecisionLog& log, Voter& voter)
      : around_(around), log_(log), voter_(voter) {}

  /// The servers in the node's key file, and the revocations that came with its plan.
  void note_files(std::span<const AdmittedServer> admitted,
                  std::span<const ControlRecord> revocations);
  void note_filed_plan(std::vector<KnownServer> servers);
  /// The servers named by a command that sees the admitting key's folder. Returns whether that is
  /// news.
  bool note_folder(LocalTime now, std::span<const KnownServer> admitted);
  /// The servers that note_folder() has just been given, or nothing.
  [[nodiscard]] std::vector<KnownServer> folder() const;
  void note_mark(const LogMark& mark);
  /// The servers that `peer` has met. Returns whether that is news.
  bool note_met_by(const Peer& peer, std::span<const KnownServer> servers);
  /// Call it after each change of the log.
  void note_log(LocalTime now, const Position& before, std::vector<KnownServer> planned);
  /// Call it once the log has been read from the disk.
  void note_restored() { restored_ = beginning_; }
  /// A command is told that the log is stored up to there.
  void note_confirmed(const Position& entry) { note_confirmed(beginning_, entry.rank()); }
  /// This server has decided alone, so it will meet any other that runs.
  void note_alone() { has_decided_alone_ = true; }
  /// Call it after the Voter has been restored.
  void merge_lists();
  void tick(LocalTime now);

  /// The mark of this server's log, or else of one that it has been told of.
  [[nodiscard]] std::optional<LogMark> mark() const;
  /// Whether a mark says that this very log was confirmed beyond its head.
  [[nodiscard]] bool lacks_confirmed() const { return confirmed() > log_.position().rank(); }
  /// Whether a mark says that the log on this server's disk has been renewed since. A log that has
  /// begun again in this run is another matter, since all who had the later one have lost it.
  [[nodiscard]] bool lacks_renewal() const;
  /// All servers that are not struck off, sources first. They have no keys.
  [[nodiscard]] std::vector<Keeper> servers() const;
  /// The sources that may be on air: those that have run, and those of the plan in force.
  [[nodiscard]] std::vector<Keeper> sources() const;
  /// The servers that vote on the first bootstrap.
  [[nodiscard]] std::vector<Keeper> first_voters() const;
  [[nodiscard]] bool has_run(const std::string& server) const;
  [[nodiscard]] bool is_struck_off(const std::string& server) const;
  /// Whether the server is struck off, and has no key that this server has yet to hear of, by the
  /// plan or the admitting key's folder.
  [[nodiscard]] bool is_surely_gone(const std::string& server) const;
  /// Whether the server is certain to be a spare, or has been away ever since the admitting key
  /// gave it up for lost.
  [[nodiscard]] bool holds_nothing(const std::string& server) const;
  /// The sources that may have replaced this lone keeper, knowing that its last key was revoked
  /// and not that it has another. Their own revocations may be just as misleading.
  [[nodiscard]] std::vector<Keeper> possible_successors() const;
  /// Whether the log has a candidacy of the server, with a key that is as new as `issued`.
  [[nodiscard]] bool is_in_log(const std::string& server, UtcTime issued = {}) const;
  /// Whether the log names another server that must store what is confirmed.
  [[nodiscard]] bool has_witness() const;
  /// Whether the log had such a witness at any time since this server started.
  [[nodiscard]] bool had_witness() const { return had_witness_; }
  [[nodiscard]] bool has_heard_a_node() const { return has_heard_a_node_; }
  /// A source's key file may be older than the other servers, so it alone shows no set of one.
  [[nodiscard]] bool may_be_cut_off() const;

  /// The `servers` that may hold something, and whose logs this one is not known to have.
  [[nodiscard]] std::vector<Keeper> unheard(LocalTime now, std::vector<Keeper> servers) const;
  /// Whether `server` is heard now, and holds nothing that this one lacks.
  [[nodiscard]] bool is_level_with(LocalTime now, NodeId server) const;
  /// Why this source must not begin the set's log, or nothing.
  [[nodiscard]] std::string objection_to_beginning(LocalTime now) const;

 private:
  struct Server {
    Role role = Role::kRelay;
    UtcTime issued{};
    /// The date of the latest key with which it is known to have run in this set.
    std::optional<UtcTime> ran_with;
  };

  /// A revocation that has come since may be for a rotation, of which that list knows nothing.
  [[nodiscard]] bool has_fresh_folder() const {
    return folder_seen_at_ && revoked_by_then_ == around_.revocations.sums();
  }
  /// Whether that key is revoked, with no word that the server goes on under another.
  [[nodiscard]] bool ends_with(const std::string& server, UtcTime issued) const;
  void note_confirmed(const Digest& beginning, const LogRank& rank);
  [[nodiscard]] LogRank confirmed() const;
  /// The admitting key gives up what the other server held when it shows that to be gone.
  void give_up_with_witnesses();
  void clear_successors(LocalTime now);
  void read_candidacies(const Position& before);
  [[nodiscard]] bool is_witness(const std::string& server) const;
  [[nodiscard]] std::string own_name() const { return std::string(key_name(around_.own().name)); }

  const Neighbourhood& around_;
  const DecisionLog& log_;
  Voter& voter_;

  std::vector<KnownServer> in_key_file_;
  std::vector<KnownServer> in_filed_plan_;
  std::vector<KnownServer> in_plan_;
  std::vector<KnownServer> in_folder_;
  std::map<std::string, KnownServer> in_log_;
  /// A plan gives a new key to each host that it revokes and still has.
  std::map<std::string, UtcTime> revoked_by_plan_;
  std::optional<LogMark> told_mark_;
  /// See LogMark::beginning.
  Digest beginning_{};
  Digest restored_{};
  std::map<Digest, LogRank> confirmed_;
  /// The rank of the last branch that lost a fork here. Nothing can bring that back, and an alarm
  /// has said so.
  LogRank given_up_;
  /// The servers that had run when this server began the log. They were awaited, even if it never
  /// named them.
  std::vector<KnownServer> at_beginning_;
  /// All the lists above and the Voter's, merged.
  std::map<std::string, Server> servers_;

  /// The servers that have said whom they have met.
  std::set<std::string> informants_;
  std::set<std::string> heard_in_generation_;
  /// When a command last brought `in_folder_`, for as long as it may still run.
  std::optional<LocalTime> folder_seen_at_;
  RevocationSet::Sums revoked_by_then_{};
  bool has_decided_alone_ = false;
  bool had_witness_ = false;
  bool has_heard_a_node_ = false;
};

}  // namespace lockstep
