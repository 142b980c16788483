#include "core/control/desk.h"

#include <fmt/format.h>

#include "core/control/already_so.h"
#include "core/control/rules.h"
#include "core/control/undoing.h"

namespace lockstep {

std::optional<Duration> DeskRequest::extension(const FactMap& facts) const {
  if (kind != Kind::kExtendUntil) return length;
  Duration step{};
  for (const Rights::Match& match : matches_in_force(facts)) {
    if (until && match.name == name && match.period.has_end()) step = *until - match.period.until;
  }
  if (step < 0ns) throw AlreadySo(name + " ends later than that already");
  return step;
}

Change change_of_file(const DecisionLog& log, const RightsFile& file, bool is_forced) {
  const std::optional<FiledTable> table = file.read();
  if (table && !is_forced)
    standing_of_proposal(*table, log.facts(), log.entries()).refuse_if_unforeseen();
  const TableStamp stamp = table ? table->stamp : TableStamp{};
  return {.summary = fmt::format("the rights signed {} by {} are in force", date_text(stamp.serial),
                                 stamp.signed_by),
          .document = pack(FiledDocument{file, is_forced})};
}

bool is_in_force(const RightsFile& file, const FactMap& facts) {
  const auto stamp = facts.get<TableStamp>(fact::kStamp);
  return stamp && stamp->serial == file.read().value_or(FiledTable{}).stamp.serial;
}

}  // namespace lockstep
