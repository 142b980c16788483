#pragma once

#include "core/fanout/fanout.h"
#include "core/pull/puller.h"
#include "core/source/source.h"
#include "core/tree/routes.h"

namespace lockstep {

/// Keeps a node in the newest epoch that it may enter, and brings signed epochs that conflict to
/// the source, which alone can move above them.
class Succession {
 public:
  Succession(TreeContext& context, FeedClock& clock, Directory& directory, const Puller& puller,
             Fanout& fanout, Routes& routes, std::optional<Source>& source);

  /// Shows the signed epoch to a source, which may have restarted and would need a round trip to
  /// ask.
  void peer_up(LocalTime now, const Peer& peer);
  /// Shows the asker the streams that offers do not tell of: spares, and earlier epochs.
  void handle_probe(LocalTime now, Path path, const Probe& probe);
  /// Takes the offer's beacon and epoch start, and shows ours to a server in another epoch.
  void handle_offer(LocalTime now, NodeId from, const Offer& offer);
  void handle_epoch(LocalTime now, const SignedEpoch& signed_epoch);
  /// The same, of one that an edge has shown.
  void handle_edges_epoch(LocalTime now, const SignedEpoch& signed_epoch);
  /// The feed's current epoch has changed.
  void enter_epoch(LocalTime now);
  void tick(LocalTime now);

 private:
  /// Whether that is another source's higher epoch, while this node's leader is heard and signs.
  [[nodiscard]] bool is_rival_of_live_leader(LocalTime now, const SignedEpoch& other) const;
  /// Whether this node's leader is to move above it, since it lacks the lease.
  [[nodiscard]] bool is_beaten(LocalTime now, const SignedEpoch& other) const;
  void object(LocalTime now, const SignedEpoch& signed_epoch);

  TreeContext& context_;
  FeedClock& clock_;
  Directory& directory_;
  const Puller& puller_;
  Fanout& fanout_;
  Routes& routes_;
  std::optional<Source>& source_;
  std::optional<TimelineId> timeline_;
  LocalTime next_objection_ = kLongAgo;
};

}  // namespace lockstep
