#pragma once

// The operator's decisions are signed records that every host keeps and passes on. So they need no
// coordinator, reach a host that was down when they were made, and cannot be made up by a relay.
// RecordSet says which records stand, and Gossip how two hosts come to hold the same ones.

#include "core/control/gossip.h"
#include "core/control/rights.h"

namespace lockstep {

/// A host's part in revocations, rights and the operator's controls: it checks, logs, obeys and
/// passes on each record.
class Control {
 public:
  /// `obey` is called whenever a policy may have changed.
  Control(Links& links, EventSink& events, std::function<void()> obey);

  /// Takes up what take_unsaved() gave before a restart. Call it before the first datagram.
  void restore(LocalTime now, ByteView saved);
  /// What to store, if that has changed since the last call.
  std::optional<Bytes> take_unsaved();

  /// Puts a record into force everywhere: on any node one that the admitting key signed, or on a
  /// source a control that it will sign for `feed`, which is by default each of its feeds. Throws
  /// std::runtime_error, in the operator's words, if it cannot.
  void issue(LocalTime now, UtcTime date, const ControlRecord& record,
             const std::string& feed = {});

  [[nodiscard]] Policy policy_for(const std::string& feed) const {
    Policy policy = records_.policy_for(links_.credentials().certificate.name, feed);
    policy.membership = membership_;
    return policy;
  }

  [[nodiscard]] const RightsIndex& rights() const { return rights_; }
  [[nodiscard]] const Membership& membership() const { return *membership_; }
  /// The pages of the table in force; none if no rights were ever stated.
  [[nodiscard]] const std::vector<ControlRecord>& rights_pages() const { return rights_pages_; }

  /// What is in force, a line each.
  [[nodiscard]] std::string listing() const;
  [[nodiscard]] size_t peers_behind() const { return gossip_.peers_behind(); }

  void peer_up(LocalTime now, const Peer& peer) { gossip_.peer_up(now, peer); }
  bool may_feed(LocalTime now, const Peer& peer) {
    return !is_revoked_ && gossip_.may_feed(now, peer);
  }
  [[nodiscard]] bool may_lead() const { return !is_revoked_ && gossip_.may_lead(); }
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  void tick(LocalTime now);

 private:
  void offer(LocalTime now, const ControlRecord& record);
  void accept(LocalTime now, const ControlRecord& record);
  /// Puts the newest table into force, once all its pages are here.
  void review_rights();
  void log(const ControlRecord& record);
  void issue_signed(LocalTime now, const ControlRecord& record);
  void sign(UtcTime date, ControlRecord& control, const Credentials& source) const;
  /// Signs this source's controls again with its new key, so that they outlive the old one.
  void renew_own_controls(LocalTime now);

  Links& links_;
  EventSink& events_;
  std::function<void()> obey_;
  RecordSet records_;
  Gossip gossip_;
  RightsIndex rights_;
  std::shared_ptr<const Membership> membership_ = std::make_shared<Membership>();
  std::vector<ControlRecord> rights_pages_;
  /// Some pages of a newer table have come. Saved so, the records would hold no whole table.
  bool awaits_pages_ = false;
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
