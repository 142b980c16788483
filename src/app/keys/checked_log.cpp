#include "app/keys/checked_log.h"

#include "app/keys/files.h"
#include "app/keys/stored_decisions.h"
#include "core/control/own_view.h"
#include "core/control/rules.h"

namespace lockstep {

CheckedLog CheckedLog::of(const std::filesystem::path& state_dir) {
  StoredLog stored;
  try {
    stored = StoredLog::read(read_wrapped(state_dir / kLogFile, FileKind::kLog));
  } catch (const std::runtime_error&) {
    // The start itself says what is wrong with it.
    return {};
  }
  if (!stored.implied.empty()) return {};
  DecisionLog log({stored.authority, {stored.set}}, rules_of_decisions());
  log.merge(stored.entries);
  CheckedLog checked;
  checked.head_ = log.position();
  checked.implied_ = log.implied_edits();
  return checked;
}

void CheckedLog::add_to(Bytes& stored) const {
  if (implied_.empty()) return;
  StoredLog log = StoredLog::read(stored);
  if (log.entries.size() < head_.index || log.entries[head_.index - 1].position() != head_) return;
  log.implied = implied_;
  stored = pack(log);
}

}  // namespace lockstep
