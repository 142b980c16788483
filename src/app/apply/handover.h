#pragma once

// The last step of `lockstep apply`: the signed plan goes to one server, in an order that leaves
// the set sound wherever it is refused or cut short.

#include <functional>
#include <map>

#include "app/keys/admissions.h"
#include "core/control/plan_desk.h"

namespace lockstep {

struct PlanHandover {
  using Records = std::span<const ControlRecord>;

  /// An undoing that is dated after its key's revocation is void, and the set has dated those. So
  /// this signs the revocation of a source that leaves anew, by the date that most servers have
  /// reached. It does not if the set has it already, or if that name has a later key.
  void date_revocation(Admissions& admitted, const Authority& key, const std::string& source,
                       UtcTime latest_key_by_hand, UtcTime own_date) const;
  /// Throws std::runtime_error if the plan is not applied.
  void hand_in(Records parts, Records table, Records revocations) const;

  /// As DeskVisit::hand_over, to that server.
  std::function<size_t(Records, bool is_question)> hand_over;
  /// Its receipt now, or nothing if it does not answer.
  std::function<std::optional<PlanReceipt>()> ask_for_receipt;
  /// Its receipt when the rights were read from it.
  PlanReceipt read_at;
  /// The sources and relays that run and will stay, by name, with their receipts if they gave any.
  std::map<std::string, std::optional<PlanReceipt>> servers;
  /// Of the servers that have answered.
  std::vector<UtcTime> dates;
  bool is_forced = false;
};

/// Throws std::runtime_error if `own` is far ahead of every server's date. It would stay in every
/// later table, past the end of the operators' keys.
void require_sound_date(UtcTime own, std::span<const UtcTime> of_servers);

}  // namespace lockstep
