#include "core/control/desk.h"

#include <fmt/format.h>

#include "core/control/already_so.h"
#include "core/control/file_review.h"
#include "core/control/overlaps.h"
#include "core/control/rules.h"

namespace lockstep {

Change DeskRequest::move_end(const FactMap& facts, UtcTime date) const {
  std::optional<Duration> more = length;
  if (kind == Kind::kExtendUntil) {
    more = 0ns;
    for (const Rights::Match& match : matches_in_force(facts)) {
      if (until && match.name == name && match.period.has_end()) more = *until - match.period.until;
    }
    if (more < 0ns) throw AlreadySo(name + " ends later than that already");
  }
  Change change = change_of_end(facts, name, more, date);
  if (more && !is_forced) refuse_overlaps(facts, change.edits, date);
  return change;
}

Change change_of_file(const DecisionLog& log, const RightsFile& file, bool is_forced) {
  const std::optional<FiledTable> table = file.read();
  if (table && !is_forced)
    standing_of_proposal(*table, log.facts(), log.entries()).refuse_if_unforeseen();
  const TableStamp stamp = table ? table->stamp : TableStamp{};
  return {
      .summary = fmt::format("the rights signed {} by {} are in force", date_text(stamp.serial),
                             stamp.signed_by),
      .document = pack(FiledDocument{.file = file, .is_forced = is_forced, .keeps_past = true})};
}

bool is_in_force(const RightsFile& file, const FactMap& facts) {
  const auto stamp = facts.get<TableStamp>(fact::kStamp);
  return stamp && stamp->serial == file.read().value_or(FiledTable{}).stamp.serial;
}

}  // namespace lockstep
