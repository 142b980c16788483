#include "app/keys/stored_decisions.h"

#include "app/keys/files.h"
#include "core/control/old_records.h"
#include "core/control/own_view.h"
#include "core/control/rules.h"

namespace lockstep {

std::vector<ControlRecord> stored_records(const std::filesystem::path& state_dir) {
  const std::filesystem::path file = state_dir / kRevocationsFile;
  if (!exists(file)) return {};
  return decode<std::vector<ControlRecord>>(read_wrapped(file, FileKind::kControls))
      .value_or(std::vector<ControlRecord>{});
}

StoredFacts stored_facts(std::span<const std::filesystem::path> state_dirs) {
  FactMap facts;
  // A server's log outranks an edge's view of the same head.
  std::pair<Position, bool> best;
  for (const std::filesystem::path& state_dir : state_dirs) {
    if (!exists(state_dir / kLogFile)) {
      if (best.first.index == 0) facts.apply(edits_to_adopt(stored_records(state_dir), facts));
      continue;
    }
    const StoredLog stored = StoredLog::read(read_wrapped(state_dir / kLogFile, FileKind::kLog));
    const Credentials set{stored.authority, {stored.set}};
    DecisionLog log(set, rules_of_decisions());
    stored.merge_into(log);
    const bool is_log = !stored.entries.empty();
    const std::pair rank(is_log ? log.position() : stored.view.position(), is_log);
    if (rank <= best) continue;
    best = rank;
    facts = is_log ? log.facts() : stored.view.facts();
  }
  return {std::move(facts), best.first};
}

}  // namespace lockstep
