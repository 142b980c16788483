#pragma once

// The operator's decisions are signed records that every host keeps and passes on. So they need no
// coordinator, reach a host that was down when they were made, and cannot be made up by a relay.
// RecordSet says which records stand, and Gossip how two hosts come to hold the same ones.

#include "core/control/gossip.h"
#include "core/control/part.h"
#include "core/control/plan_desk.h"
#include "core/control/rights.h"
#include "core/control/undoings.h"

namespace lockstep {

/// A host's part in revocations, rights and the operator's controls: it checks, logs, obeys and
/// passes on each record.
class Control {
 public:
  /// `obey` is called whenever a policy may have changed.
  Control(Links& links, EventSink& events, std::function<void()> obey);

  /// Takes up what take_unsaved() gave before a restart.
  void restore(LocalTime now, ByteView saved);
  /// What to store, if that has changed since the last call.
  std::optional<Bytes> take_unsaved();

  /// Puts a record into force everywhere: on any node one that is signed for all feeds, or on a
  /// source a control that it will sign for `feed`, which is by default each of its feeds. Throws
  /// std::runtime_error, in the operator's words, if it cannot.
  void issue(LocalTime now, UtcTime date, const ControlRecord& record,
             const std::string& feed = {});

  /// The date for a control that is given here. Of controls that cross the later wins, so it is
  /// never one host's alone. Throws std::runtime_error if no other is known.
  [[nodiscard]] UtcTime date_for_controls(LocalTime now, std::optional<UtcTime> signed_date,
                                          UtcTime own) const;
  /// A version with which `control`, signed for all feeds, replaces every such control here.
  [[nodiscard]] UtcTime version_for(const ControlRecord& control, UtcTime date) const;
  /// Whether what issue() was given is in force here, and has not been overtaken.
  [[nodiscard]] bool holds(const ControlRecord& record, const std::string& feed = {}) const;

  /// For the genuine table in a node's file. A node that has not heard from the others cannot know
  /// what that would undo. It then goes by the table without passing it on, returns true, and calls
  /// `decide` once it has caught up.
  bool presume(LocalTime now, const std::vector<ControlRecord>& pages,
               std::function<void(LocalTime)> decide);

  /// Whether a source holds just the records that this node does, or another node if this is a
  /// source. If this node `hears_source` through relays, a relay's word is enough.
  [[nodiscard]] bool agrees_with_source(bool hears_source) const;
  /// The same, by a word that was given after the last doubt_peers(). It asks for one.
  bool is_heard_by_source(LocalTime now, bool hears_source);
  /// A line may have been cut too recently for that to show.
  void doubt_peers(LocalTime now) { gossip_.doubt_peers(now); }
  /// Whether this node has missed nothing that was confirmed: a source hears it, and every
  /// source and relay of the plan agrees with it by a word that is not old.
  bool is_up_to_date(LocalTime now, bool hears_source = false);
  /// Calls `decide` once that is so, unless it is replaced first. It may be null.
  void await_source(std::function<void(LocalTime)> decide) { with_source_ = std::move(decide); }

  /// By `date`, a feed that has matches is off air between them. `off-air` and `on-air` overrule
  /// that until the next begins or ends.
  [[nodiscard]] Policy policy_for(const std::string& feed, UtcTime date = {}) const;

  /// Whether the plan has `feed` off air, and whatever still plays is no match. After an `on-air`
  /// in the last one, it may be extra time.
  [[nodiscard]] bool is_between_matches(const std::string& feed, UtcTime date) const;
  [[nodiscard]] bool has_matches(const std::string& feed) const;
  /// Whether this edge's right to `feed` is running out at `date` because its match is over.
  [[nodiscard]] bool has_seen_match_out(const std::string& feed, UtcTime date) const;

  /// The latency that the feed's source signs, on which the end of a right to a match depends.
  void note_latency(const std::string& feed, Duration latency);

  [[nodiscard]] const RightsIndex& rights() const { return *rights_; }
  /// Never null. A change makes a new one, here and below, so other threads may keep these.
  [[nodiscard]] const std::shared_ptr<const RightsIndex>& rights_index() const { return rights_; }
  /// Up to when each node's keys are revoked.
  using Revocations = std::unordered_map<NodeId, UtcTime>;
  [[nodiscard]] const std::shared_ptr<const Revocations>& revocations() const;
  [[nodiscard]] const Membership& membership() const { return *membership_; }
  /// The table in force, or null.
  [[nodiscard]] const std::shared_ptr<const Rights>& table() const { return table_; }
  [[nodiscard]] UtcTime table_version() const { return table_version_; }
  /// Its pages, the latest first; none if no rights were ever stated. Throws std::runtime_error if
  /// some were, and this node has only part of them.
  [[nodiscard]] std::vector<ControlRecord> rights_pages() const;

  /// Whether it covers an operator who has signed rights that are in force.
  [[nodiscard]] bool would_void_rights(const ControlRecord& revocation) const;
  [[nodiscard]] bool has_whole_table() const { return records_.table_version().has_value(); }
  /// For ten minutes after this node's table has been overruled by one that was made without
  /// knowing of it: that, in words.
  [[nodiscard]] std::optional<std::string> lost_change(LocalTime now) const;
  /// This host's latest part of the plan whose table, or one made from that,
  /// is here. The table is handed in last, so a plan that was handed in only partly changes no
  /// host.
  [[nodiscard]] std::optional<SealedPart> own_part() const;
  /// Whether some of a part is here that waits for its table.
  [[nodiscard]] bool has_pages_of_part() const;
  PlanDesk& desk() { return desk_; }

  using DateOfFeed = std::function<UtcTime(const std::string&)>;
  /// What is in force, a line each. By `date_of`, a match ends an earlier `off-air`.
  [[nodiscard]] std::string listing(const DateOfFeed& date_of = {}) const;
  [[nodiscard]] size_t peers_behind() const { return gossip_.peers_behind(); }
  [[nodiscard]] bool is_behind(const Peer& peer) const { return gossip_.is_behind(peer); }

  void peer_up(LocalTime now, const Peer& peer);
  bool may_feed(LocalTime now, const Peer& peer) {
    // A server would pass the feed on without the table.
    const bool can_be_told = presumed_.empty() || peer.role() == Role::kEdge;
    return !is_revoked_ && can_be_told && gossip_.may_feed(now, peer);
  }
  [[nodiscard]] bool may_lead() const { return !is_revoked_ && gossip_.may_lead(); }
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  void tick(LocalTime now);

  // A node whose key is refused has no link by which to learn more. So it is sent its revocation,
  // and then feeds nobody; or its part from the admitting key, which may hold a renewal.
  [[nodiscard]] std::vector<Bytes> notices_for(const Certificate& refused) const;
  void handle_notice(LocalTime now, ByteView notice);

 private:
  void offer(LocalTime now, const ControlRecord& record);
  void accept(LocalTime now, const ControlRecord& record);
  /// Puts the tables that stand into force, once all their pages are here.
  void review_rights(LocalTime now);
  void put_into_force(LocalTime now, const std::vector<ControlRecord>& pages);
  [[nodiscard]] bool has_witness(bool hears_source,
                                 const std::function<bool(const Peer&)>& counts) const;
  /// Whether it is linked to each planned source and relay that can answer, and that one `counts`.
  [[nodiscard]] bool has_every_server(const std::function<bool(const Peer&)>& counts) const;
  void review_presumed(LocalTime now);
  void note_crossing(LocalTime now, const SignedRights& winner, const ControlRecord& page);
  void log(const ControlRecord& record);
  void issue_signed(LocalTime now, const ControlRecord& record);
  void sign(UtcTime date, ControlRecord& control, const Credentials& source) const;
  /// Signs this source's controls again with its new key, so that they outlive the old one.
  /// Does some of them, and says whether it did.
  bool renew_own_controls(LocalTime now);
  /// A control that falls with its key leaves nothing to keep out the older one that it replaced,
  /// which some disk may still hold. So a source signs what holds now in its place, or an undoing
  /// in that of an undoing.
  void fill_places_of_fallen(LocalTime now);
  /// Adds to those the undoings that it has kept or been told of.
  void take_up_undoings();
  void handle_undoing(LocalTime now, const Peer& from, const ControlRecord& undoing);
  void handle_escort(LocalTime now, const Peer& from, const Undoings::Escort& escort);
  /// Until that is done, the source itself must not act on what was undone.
  [[nodiscard]] bool is_undone_by_fallen(RecordKind kind, const std::string& feed) const;
  /// The feeds that a source's control is for.
  [[nodiscard]] std::vector<std::string> feeds_meant(const std::string& feed) const;
  /// Its line in listing(), or nothing if it holds nowhere.
  [[nodiscard]] std::string line_for(const ControlRecord& record, const DateOfFeed& date_of) const;
  [[nodiscard]] bool is_in_match(const std::string& feed, UtcTime date) const;
  /// When one of its matches last began or ended; zero before the first, and nothing if it has
  /// none.
  [[nodiscard]] std::optional<UtcTime> last_turn(const std::string& feed, UtcTime date) const;

  Links& links_;
  EventSink& events_;
  std::function<void()> obey_;
  RecordSet records_;
  Undoings undoings_{links_, records_};
  Gossip gossip_;
  Gossip parts_;
  PlanDesk desk_;
  std::shared_ptr<const RightsIndex> rights_ = std::make_shared<RightsIndex>();
  /// Null until it is asked for.
  mutable std::shared_ptr<const Revocations> revocations_;
  std::shared_ptr<const Membership> membership_ = std::make_shared<Membership>();
  std::shared_ptr<const Rights> table_;
  UtcTime table_version_{};
  /// Of the last part that came as a notice, and so without its table.
  UtcTime noticed_part_{};
  RightsIndex::Latencies latencies_;
  /// Who signed each of the tables in force and when, by version.
  std::map<UtcTime, std::string> tables_described_;
  std::vector<ControlRecord> fallen_;
  std::vector<ControlRecord> presumed_;
  std::function<void(LocalTime)> decide_;
  std::function<void(LocalTime)> with_source_;
  /// Some rights have been stated, though their table may not be here.
  bool knows_of_table_ = false;
  std::string lost_change_;
  LocalTime change_lost_at_ = kLongAgo;
  bool unsaved_ = false;
  /// This node's own key is. Only nodes that do not know it yet would take its feed.
  bool is_revoked_ = false;
  /// The key for which renew_own_controls() has nothing left to do.
  std::optional<UtcTime> renewed_for_;
  RateLimit complaints_{10s};
  /// A node that relearns thousands of records must not flood its log.
  RateLimit log_lines_{1s, 100};
};

}  // namespace lockstep
