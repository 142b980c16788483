#pragma once

// An undoing is all that keeps out the control before it, which some disk may still hold, or which
// stands for all feeds. The set loses it if its key is revoked, or that of the control which took
// its place. A source then signs it again, but none need be running, and the feed's next one may
// not exist yet. So every node keeps the undoings that have left its set, and sends them ahead,
// together with the control, to any peer that may be about to learn it.
//
// Only a source goes by them. A revoked key can still sign, with any date, so a peer's word for one
// must take away nothing that the node has relied on. It counts if it comes with the control that
// it undoes. A node that holds the control already, as from an old disk, takes it only when the two
// first meet after it has learned of the revocation: without that it would have taken the record
// itself.

#include <functional>
#include <set>

#include "core/base/rate_limit.h"
#include "core/control/record_set.h"
#include "core/link/links.h"
#include "core/link/message_type.h"

namespace lockstep {

class Undoings {
 public:
  /// The type of the message, which is one record.
  static constexpr std::uint8_t kMessage = static_cast<std::uint8_t>(Channel::kControl) + 8;
  /// The type of the message that is an Escort.
  static constexpr std::uint8_t kEscortMessage = kMessage + 1;

  /// A control with one of its undoings. Each feed may have its own, and all fit in no packet.
  struct Escort {
    ControlRecord control;
    ControlRecord undoing;
    /// How many there are.
    std::uint16_t count = 0;

    static auto fields(auto& self) { return std::tie(self.control, self.undoing, self.count); }
  };

  Undoings(Links& links, const RecordSet& records) : links_(links), records_(records) {}

  /// For a genuine record that the set does not hold. It ignores all but undoings.
  void keep(const ControlRecord& record);
  /// To be stored with the set.
  [[nodiscard]] const std::vector<ControlRecord>& kept() const { return kept_; }
  /// Those that this node is a source for, and must sign again.
  std::vector<ControlRecord> take_own();

  /// The messages that bring a record with each undoing of it that the set misses.
  [[nodiscard]] std::vector<Bytes> escorts_of(const ControlRecord& record) const;
  /// For one whose control is news. Returns whether it is sound, and has not come before.
  bool admit(LocalTime now, const Escort& escort);
  /// Whether an admitted one's undoing takes away no control but an old one that it brings, and
  /// what that replaces.
  [[nodiscard]] bool is_harmless(LocalTime now, const Escort& escort) const;
  /// Whether an admitted one was the last that its control waited for.
  bool completes(const Escort& escort);

  /// Call it before comparing records with a peer.
  void tell(LocalTime now, const Peer& peer);
  /// This node has not held that revocation before.
  void note_revocation(const std::string& name);
  /// Its own disk says that it has.
  void take_as_old(const std::string& name) { fresh_.erase(name); }
  /// The revoked names on which some peer has yet to have its say. To be stored with the set.
  [[nodiscard]] const std::set<std::string>& fresh() const { return fresh_; }
  /// Whether what a peer has told is worth a check of its signature.
  bool may_check(LocalTime now, const ControlRecord& told);
  /// For such a one, if the set would refuse it. Returns whether it is believed.
  bool hear(LocalTime now, const Peer& from, const ControlRecord& told);
  /// Returns whether fresh() has changed. Any server may be the only one that holds an undoing.
  bool tick(LocalTime now, const std::function<bool()>& is_linked_to_every_server);

 private:
  void escort(LocalTime now, const Peer& to, const ControlRecord& record);
  /// Whether the control that it undid would hold.
  [[nodiscard]] bool is_missed(const ControlRecord& undoing) const;
  /// Whether it can never be.
  [[nodiscard]] bool is_spent(const ControlRecord& undoing) const;

  Links& links_;
  const RecordSet& records_;
  /// In the order of their coming.
  std::vector<ControlRecord> kept_;
  std::set<std::string> fresh_;
  /// For those, by peer. Its time runs only once it is linked.
  std::map<NodeId, LocalTime> heeded_until_;
  /// By a control that is on its way, the feeds whose undoings of it have come.
  std::map<Signature, std::set<std::string>> arriving_;
  /// By the peer's role, so that edges crowd out no source.
  struct Telling {
    size_t next = 0;
    RateLimit limit{5ms, 64};
  };
  std::map<Role, Telling> telling_;
  RateLimit signatures_checked_{4ms, 64};
};

}  // namespace lockstep
