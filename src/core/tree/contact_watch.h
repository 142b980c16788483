#pragma once

#include "core/tree/scout.h"

namespace lockstep {

/// Tells the operator within half a second when no relay or source can be reached, and stays quiet
/// through an ordinary failover.
class ContactWatch {
 public:
  struct Situation {
    const Candidate* parent = nullptr;
    const Candidate* standby = nullptr;
    bool parent_is_healthy = false;
    /// Since when the node has had no healthy, flowing parent.
    std::optional<LocalTime> troubled_since;
  };

  ContactWatch(TreeContext& context, Scout& scout) : context_(context), scout_(scout) {}

  void watch(LocalTime now, const Situation& situation);
  [[nodiscard]] bool in_contact() const { return in_contact_; }

 private:
  [[nodiscard]] bool has_answer(LocalTime now, const Situation& situation) const;

  TreeContext& context_;
  Scout& scout_;
  bool in_contact_ = false;
  bool reported_loss_ = false;
};

}  // namespace lockstep
