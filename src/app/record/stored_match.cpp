#include "app/record/stored_match.h"

#include "app/keys/stored_decisions.h"

namespace lockstep {
std::map<std::string, UtcTime> stored_revocations(const std::filesystem::path& state_dir) {
  std::map<std::string, UtcTime> revoked;
  for (const ControlRecord& record : stored_records(state_dir)) {
    if (record.kind == RecordKind::kRevocation) revoked[record.subject] = record.version;
  }
  return revoked;
}

StoredMatches stored_matches(const std::vector<std::filesystem::path>& state_dirs) {
  const auto [facts, position] = stored_facts(state_dirs);
  return {matches_in_force(facts), {position.generation, position.index}};
}

}  // namespace lockstep
