#include "app/apply/handover.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/host_name.h"

namespace lockstep {
namespace {

/// A lone server's wrong date must not revoke a name for years to come.
constexpr Duration kSlowestDesk = 24h;
constexpr Duration kFastestDesk = 24h;

bool have_same_table(const PlanReceipt& one, const PlanReceipt& other) {
  return one.table_version == other.table_version && one.table_records == other.table_records;
}

/// What an operator has signed falls with their key, so it must all be known first.
void require_every_server(const PlanHandover& handover) {
  for (const auto& [name, receipt] : handover.servers) {
    if (receipt && have_same_table(*receipt, handover.read_at)) continue;
    throw std::runtime_error(fmt::format(
        "nothing was changed, since an operator is to be revoked, and {} may hold rights that "
        "would fall with that key. Try again once it answers, or add --force",
        name));
  }
}

/// Seconds have passed since they were read.
void require_same_rights(const PlanHandover& handover) {
  const std::optional<PlanReceipt> receipt = handover.ask_for_receipt();
  if (!receipt) throw std::runtime_error("a server stopped answering; try again");
  if (!have_same_table(*receipt, handover.read_at)) {
    throw std::runtime_error(
        "the plan is not applied, since someone has changed the rights meanwhile; try again");
  }
}

}  // namespace

void PlanHandover::date_revocation(Admissions& admitted, const Authority& key,
                                   const std::string& source, UtcTime latest_key_by_hand,
                                   UtcTime own_date) const {
  const auto revocation = std::ranges::find(admitted.revocations, source, &ControlRecord::subject);
  if (dates.empty() || revocation == admitted.revocations.end() ||
      admitted.find(source) != nullptr || latest_key_by_hand > revocation->version ||
      hand_over({&*revocation, 1}, true) == 0) {
    return;
  }
  std::vector<UtcTime> sorted = dates;
  std::ranges::sort(sorted);
  admitted.revoke(key, source, std::min(sorted[(sorted.size() - 1) / 2], own_date + kSlowestDesk));
}

void PlanHandover::hand_in(Records parts, Records table, Records revocations) const {
  const auto hand = [&](Records records) {
    if (hand_over(records, false) == 0) return;
    throw std::runtime_error(
        "the server did not take the plan; someone else may be changing the set, so try --check");
  };
  std::vector<ControlRecord> of_hosts;
  std::vector<ControlRecord> of_operators;
  std::ranges::partition_copy(revocations, std::back_inserter(of_operators),
                              std::back_inserter(of_hosts), is_operator, &ControlRecord::subject);
  const bool operator_leaves = hand_over(of_operators, true) > 0;
  if (operator_leaves && !is_forced) require_every_server(*this);
  hand(parts);
  if (!is_forced) require_same_rights(*this);
  // A revocation cannot be taken back, so it waits until nothing more can refuse the plan.
  hand(of_hosts);
  if (operator_leaves) {
    // The operator's table must not fall before this is there, but may keep it out until then.
    hand_over(table, false);
    hand(of_operators);
  }
  hand(table);
}

void require_sound_date(UtcTime own, std::span<const UtcTime> of_servers) {
  if (of_servers.empty() || own - kFastestDesk < std::ranges::max(of_servers)) return;
  throw std::runtime_error(fmt::format(
      "nothing was changed, since this machine's date is far ahead of the servers', which is {}. "
      "Put it right; add --force only if theirs is wrong",
      date_text(std::ranges::max(of_servers))));
}

}  // namespace lockstep
