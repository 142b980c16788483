// What the operator has decided, as of one moment. It shares nothing that changes with the host,
// so another thread may use it.
#pragma once

#include "core/control/history.h"
#include "core/telemetry/summary.h"

namespace lockstep {

/// Any part may be left empty.
struct Roll {
  /// With the feeds' latencies.
  std::shared_ptr<const RightsIndex> rights;
  /// For each node: up to when its keys are revoked.
  std::shared_ptr<const std::unordered_map<NodeId, UtcTime>> revocations;
  std::shared_ptr<const Membership> membership;
  /// Its hosts are those that should run.
  std::shared_ptr<const Rights> plan;
  std::shared_ptr<const Decisions> decisions;
  /// The date that rights go by.
  UtcTime today{};
  bool is_off_air = false;
  /// The record goes by capture times, which lie this much before the input comes.
  Duration encoder_delay{};
  // As in Control.
  std::shared_ptr<const DecisionHistory> history;
  LocalTime behind_since = kNever;

  [[nodiscard]] bool lists_hosts() const { return plan && !plan->hosts.empty(); }
  [[nodiscard]] UtcTime plan_stamp() const {
    return plan ? std::max(plan->planned_at, plan->applied_at) : UtcTime{};
  }
  [[nodiscard]] bool allows(std::string_view edge, const std::string& feed, UtcTime date) const {
    return !rights || rights->allows(node_id(key_name(edge)), feed, date);
  }
  /// A plan that `may_rekey` the node revokes its old key, and expects it back.
  [[nodiscard]] bool has_revoked(const NodeSummary& node, bool may_rekey = false) const {
    const NodeId id = node_id(key_name(node.name));
    if (!revocations || !revocations->contains(id) || node.key_issued > revocations->at(id))
      return false;
    return !may_rekey || (node.key_issued > UtcTime{} && revocations->at(id) > plan_stamp());
  }
};

}  // namespace lockstep
