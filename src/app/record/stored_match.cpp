#include "app/record/stored_match.h"

#include <fmt/format.h>

#include "app/keys/stored_decisions.h"

namespace lockstep {
std::map<std::string, UtcTime> stored_revocations(const std::filesystem::path& state_dir) {
  std::map<std::string, UtcTime> revoked;
  for (const ControlRecord& record : stored_records(state_dir)) {
    if (record.kind == RecordKind::kRevocation) revoked[record.subject] = record.version;
  }
  return revoked;
}

Rights::Match stored_match(const std::vector<std::filesystem::path>& state_dirs,
                           const std::string& name) {
  const Rights table{.matches = matches_in_force(stored_facts(state_dirs))};
  if (const Rights::Match* match = table.find_match(name)) return *match;
  std::vector<std::string> names;
  std::ranges::transform(table.matches, std::back_inserter(names), &Rights::Match::name);
  throw std::runtime_error(
      fmt::format("the stored plan has no match named {}; it has {}", name,
                  names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "))));
}

}  // namespace lockstep
