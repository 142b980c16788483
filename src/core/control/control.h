#pragma once

// A host's part in the operator's decisions. Those form one log (see log/log.h), which every server
// holds whole and of which an edge holds its own view. Revocations go beside the log, since they
// need no order. A node obeys the newest that it holds, so the feed never waits for a vote.

#include "core/control/end_warnings.h"
#include "core/control/plan_desk.h"
#include "core/control/replica.h"

namespace lockstep {

class Control {
 public:
  /// Each is a file of its own.
  enum class Store : std::uint8_t { kRevocations, kLog, kVotes };
  static constexpr std::array kStores{Store::kRevocations, Store::kLog, Store::kVotes};
  /// By Store.
  using Stored = std::array<Bytes, kStores.size()>;

  Control(Links& links, EventSink& events, const SecretSeed& seed, ControlHooks hooks = {});

  /// From now on slow work is left to `runner`, which has finish_work() called after each call.
  void work_aside(Aside::Runner runner) { aside_.set_runner(std::move(runner)); }
  void finish_work(LocalTime now);
  /// Whether the log is about to change.
  [[nodiscard]] bool is_revising() const {
    return replica_ && replica_->revising_since() != kNever;
  }

  /// Takes up what take_unsaved() gave before a restart.
  void restore(LocalTime now, Stored saved);
  /// What to store, or empty unless that has changed since the last call. It is slow to call, and
  /// any thread may.
  std::function<Bytes()> take_unsaved(Store store);
  /// Contents are numbered from 1, in the order in which they were taken. No vote is given and no
  /// change is confirmed before it is stored.
  void note_stored(LocalTime now, Store store, std::uint64_t content);
  /// Takes what is unsaved and notes it as stored, for a disk that takes no time.
  void store_at_once(LocalTime now, Stored& disk);

  /// `reply` is called once, in this call or later.
  void serve(LocalTime now, DeskRequest request, DeskReply reply,
             Duration patience = DeskRequest::kPatience);
  /// Hands in a revocation, or a control that this source signs for `feed` or else for each
  /// of its feeds, when nobody waits for the answer. Throws std::runtime_error if it is refused at
  /// once, and logs a later failure.
  void issue(LocalTime now, const ControlRecord& record, const std::string& feed = {});
  /// A control that this source gives by itself. Call it again for as long as it is wanted.
  void amend(LocalTime now, const ControlRecord& control, const std::string& feed);
  /// The rights that this node's own file names. It proposes them for as long as they are news and
  /// undo nothing. `reply` is told why they are refused, if they are, which it has logged too.
  void file(LocalTime now, RightsFile file, std::function<void(const std::string&)> reply);
  /// The same, for a Control that does not work aside.
  std::string file(LocalTime now, RightsFile file);
  /// The servers that this node's key file lists, and the revocations that came with its plan.
  void note_admitted(const std::vector<AdmittedServer>& servers,
                     std::span<const ControlRecord> revocations = {}) {
    if (replica_) replica_->census().note_files(servers, revocations);
  }
  /// What a server leaves beside its key, and has found there.
  [[nodiscard]] std::optional<LogMark> mark() const {
    return replica_ ? replica_->census().mark() : std::nullopt;
  }
  void note_mark(const LogMark& mark) {
    if (replica_) replica_->census().note_mark(mark);
  }
  /// Call it before restore().
  void note_unread(Unread unread) {
    if (replica_) replica_->note_unread(unread);
  }

  /// Never null. A change makes a new one, here and below, so other threads may keep these.
  [[nodiscard]] const std::shared_ptr<const Decisions>& decisions() const { return decisions_; }
  /// Null but at a source that has a log.
  [[nodiscard]] const std::shared_ptr<const DecisionHistory>& history() const { return history_; }
  /// At a source, as in Lag.
  [[nodiscard]] LocalTime behind_since() const { return lag_.since(); }
  /// The table in force, or null.
  [[nodiscard]] const std::shared_ptr<const Rights>& table() const { return decisions_->table(); }
  [[nodiscard]] const std::shared_ptr<const RightsIndex>& rights_index() const { return rights_; }
  [[nodiscard]] const RightsIndex& rights() const { return *rights_; }
  /// Up to when each node's keys are revoked.
  using Revocations = std::unordered_map<NodeId, UtcTime>;
  [[nodiscard]] const std::shared_ptr<const Revocations>& revocations() const;
  /// The one that stands, or null.
  [[nodiscard]] const ControlRecord* revocation_of(std::string_view name) const {
    return revoked_.find(name);
  }
  /// Null at an edge.
  [[nodiscard]] const DecisionLog* log() const { return replica_ ? &replica_->log() : nullptr; }

  [[nodiscard]] Policy policy_for(const std::string& feed, UtcTime date = {}) const;
  /// As Decisions::EndWarning::text. It is worked out again only when that may have changed.
  [[nodiscard]] const std::optional<std::string>& warning_of_end(const std::string& feed,
                                                                 UtcTime date) const;
  /// Whether this edge's right to `feed` is running out at `date` because its match is over.
  [[nodiscard]] bool has_seen_match_out(const std::string& feed, UtcTime date) const;
  /// The latency that the feed's source signs, on which the end of a right to a match depends.
  void note_latency(const std::string& feed, Duration latency);

  /// This host's latest part of the plan, but for one by an operator who is revoked.
  [[nodiscard]] const std::optional<SealedPart>& own_part() const;
  /// At an edge, whether that is the last that its servers have. It asks them. At a server, whether
  /// it has held all that another does, at some time since it started.
  bool has_caught_up(LocalTime now) {
    return view_ ? view_->is_current(now) : !gossip_.caught_up_with().empty();
  }
  /// The freshness of decisions(). An edge that goes by it calls this many times a second.
  Freshness freshness(LocalTime now) {
    return {decisions_->position().rank(), view_ ? view_->out_of_touch_since(now) : kNever};
  }
  PlanDesk& desk() { return desk_; }

  /// What is in force, a line each.
  [[nodiscard]] std::string listing(const Decisions::DateOfFeed& date_of = {}) const;
  /// In plain words, for the wall.
  [[nodiscard]] std::vector<std::string> troubles(LocalTime now) const;

  void peer_up(LocalTime now, const Peer& peer);
  void peer_down(NodeId peer);
  bool may_feed(LocalTime now, const Peer& peer) {
    return !is_revoked_ && gossip_.may_feed(now, peer);
  }
  [[nodiscard]] bool may_lead() const { return !is_revoked_ && gossip_.may_lead(); }
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  void handle_visitor(LocalTime now, const Peer& from, ByteView message);
  void set_spare_bps(std::optional<double> bps) { courier_.set_spare_bps(bps); }
  /// The host's own date.
  void handle_date(LocalTime now, UtcTime date);
  void tick(LocalTime now);

  // A node whose key is refused has no link by which to learn more. So it is sent its revocation,
  // and then feeds nobody; or its part from the admitting key, which may hold a renewal.
  [[nodiscard]] std::vector<Bytes> notices_for(const Certificate& refused) const;
  void handle_notice(LocalTime now, ByteView notice);

 private:
  /// A command that waits for its revocations to spread.
  struct Revoking {
    bool is_of_operator = false;
    LocalTime began;
    LocalTime deadline;
    LocalTime is_safe_since = kNever;
    DeskReply reply;
  };

  /// The latest genuine ones.
  struct Parts {
    std::optional<SealedPart> owners;
    std::optional<SealedPart> operators;
  };

  Saving& saving(Store store);
  [[nodiscard]] Parts verified_parts() const;
  void offer(LocalTime now, const ControlRecord& revocation);
  void accept(LocalTime now, const ControlRecord& revocation);
  /// Throws std::runtime_error, and takes none, if one cannot be taken.
  void revoke(LocalTime now, std::span<const ControlRecord> revocations, bool may_be_own = false);
  /// What is missing for a revocation to hold, or nothing.
  [[nodiscard]] std::string shortfall_of(LocalTime now, const Revoking& revoking) const;
  [[nodiscard]] bool have_revocations_reached_source(LocalTime now, LocalTime since) const;
  void answer_revokers(LocalTime now);

  void put_into_force(LocalTime now, std::shared_ptr<const Decisions> decisions);
  void take_up_plans_revocations(LocalTime now);
  void tell_peers(LocalTime now);
  void note_fork(LocalTime now, std::span<const SignedEntry> lost);
  void note_loss(LocalTime now, const std::string& what);
  void log_changes(LocalTime now, const Decisions& before);
  void index_rights();
  /// As in Lag.
  [[nodiscard]] bool is_current(LocalTime now) const;
  void advance(LocalTime now);

  ControlHooks hooks_;
  RevocationSet revoked_;
  Aside aside_;
  Courier courier_;
  Gossip gossip_;
  Neighbourhood around_;
  Saving revocations_saving_;
  Saving log_saving_;
  /// An edge never votes.
  Saving no_votes_;
  /// A server has the one, and an edge the other.
  std::optional<Replica> replica_;
  std::optional<OwnView> view_;
  PlanDesk desk_;

  std::shared_ptr<const Decisions> decisions_ = std::make_shared<Decisions>();
  std::shared_ptr<const RightsIndex> rights_ = std::make_shared<RightsIndex>();
  std::shared_ptr<const DecisionHistory> history_;
  Lag lag_;
  RightsIndex::Latencies latencies_;
  Notices notices_;
  /// The log may have brought some.
  bool has_revocations_to_review_ = false;
  /// Null until it is asked for.
  mutable std::shared_ptr<const Revocations> revocations_;
  /// By page, the last part that came as a notice.
  std::map<std::string, ControlRecord> noticed_;
  /// Nothing until they are asked for.
  mutable std::optional<Parts> parts_;
  mutable EndWarnings end_warnings_{aside_};
  std::vector<Revoking> revokers_;
  std::array<std::uint64_t, kStores.size()> stored_at_once_{};
  std::string lost_change_;
  LocalTime change_lost_at_ = kLongAgo;
  bool has_lost_rights_ = false;
  /// This node's own key is. Only nodes that do not know it yet would take its feed.
  bool is_revoked_ = false;
  RateLimit complaints_{10s};
  /// A node that relearns thousands of decisions must not flood its log.
  RateLimit log_lines_{1s, 100};
};

}  // namespace lockstep
