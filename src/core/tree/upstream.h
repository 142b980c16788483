#pragma once

#include "core/base/freeze_watch.h"
#include "core/tree/contact_watch.h"
#include "core/tree/downlink.h"
#include "core/tree/parent_health.h"
#include "core/tree/rescue.h"
#include "core/tree/standby_choice.h"

namespace lockstep {

/// Takes the feed from one parent, and moves to another when that fails or a better one appears.
///
/// Every move is made before the old link is broken: the new server is on trial, and asked for the
/// feed beside the parent, until it answers. A parent that recovers first is simply kept.
class Upstream {
 public:
  Upstream(TreeContext& context, Scout& scout, const Directory& directory,
           const FreezeWatch& freezes);

  void handle_offer(LocalTime now, Candidate& from);
  /// Data, parity or a pulse.
  void handle_feed_message(LocalTime now, NodeId from, ByteView message);
  void frame_verified(LocalTime now) { health_.frame_verified(now); }
  void frame_rejected(LocalTime now, NodeId supplier);
  void frame_spoiled(LocalTime now);

  /// Called about every 10 ms. `children`: what those below this node need.
  void tick(LocalTime now, const Demand& children);

  [[nodiscard]] const Candidate* parent() const { return parent_; }
  [[nodiscard]] const Candidate* standby() const { return standby_choice_.standby(); }
  [[nodiscard]] const Demand& demand() const { return demand_; }
  [[nodiscard]] bool in_contact() const { return contact_.in_contact(); }
  [[nodiscard]] bool is_healthy() const { return parent_ != nullptr && !fault_.urgent; }
  [[nodiscard]] std::uint64_t failovers() const { return failovers_; }
  [[nodiscard]] Supply supply(LocalTime now) const;

 private:
  struct Trial {
    Candidate* server;
    Fault cause;
    LocalTime started_at;
  };
  struct Leaving {
    Candidate* server;
    LocalTime release_at;
  };

  /// Where this node would turn if its parent failed: the standby, or else the source.
  [[nodiscard]] Candidate* fallback(LocalTime now) const;
  void review_parent(LocalTime now);
  void review_trial(LocalTime now);
  void consider_better_parent(LocalTime now);
  [[nodiscard]] Candidate* best_replacement(LocalTime now) const;
  [[nodiscard]] bool may_use(LocalTime now, const Candidate& candidate) const;
  /// For a move that can wait.
  [[nodiscard]] bool may_choose(LocalTime now, const Candidate& candidate) const;
  [[nodiscard]] bool insists(LocalTime now) const;
  /// A server that was cut off along with the parent still shows the room that it last offered.
  [[nodiscard]] bool is_silent(LocalTime now, const Candidate& other) const;
  /// An edge that tried each silent relay in turn would come to a source too late, or never.
  [[nodiscard]] bool is_given_up(LocalTime now, const Candidate& other) const;
  /// Heavy loss is first taken for the parent's, and for this node's own only when it persists.
  [[nodiscard]] bool blames_own_link(LocalTime now) const;
  void promote_trial(LocalTime now);
  void note_failover(LocalTime now, Candidate& previous);
  void end_trial(LocalTime now);
  void let_go(LocalTime now);
  void assign_uses();
  void ask(LocalTime now);
  void probe(LocalTime now);

  TreeContext& context_;
  Scout& scout_;
  const Directory& directory_;
  const FreezeWatch& freezes_;
  ParentHealth health_;
  StandbyChoice standby_choice_;
  ContactWatch contact_;
  Rescue rescue_;
  Downlink downlink_;

  Candidate* parent_ = nullptr;
  std::optional<Trial> trial_;
  std::optional<Leaving> leaving_;
  Fault fault_;
  Demand demand_;
  /// Since when the node has had no healthy, flowing parent.
  std::optional<LocalTime> troubled_since_;
  /// Since when the feed has been on offer somewhere and has not come here.
  LocalTime deprived_since_ = kNever;
  /// Until then only the parent's symbols are taken, so that a forgery has just one suspect.
  LocalTime in_doubt_until_ = kLongAgo;
  /// The first and the last dire fault of the latest spell, under any parent.
  LocalTime dire_since_ = kLongAgo;
  LocalTime dire_at_ = kLongAgo;
  LocalTime healthy_since_ = kNever;
  LocalTime first_parent_at_ = kNever;
  LocalTime move_at_ = kNever;
  LocalTime next_comparison_ = kLongAgo;
  std::uint64_t failovers_ = 0;
};

}  // namespace lockstep
