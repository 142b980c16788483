#include "app/record/stored_match.h"

#include <fmt/format.h>

#include "app/keys/files.h"
#include "core/base/codec.h"
#include "core/control/record_set.h"

namespace lockstep {
namespace {

RecordSet stored(const std::vector<std::filesystem::path>& state_dirs, RecordKind kind) {
  RecordSet records;
  for (const std::filesystem::path& state_dir : state_dirs) {
    if (!exists(state_dir / "controls")) continue;
    const Bytes saved = read_wrapped(state_dir / "controls", FileKind::kControls);
    for (const ControlRecord& record :
         decode<std::vector<ControlRecord>>(saved).value_or(std::vector<ControlRecord>{})) {
      if ((record.is_of_rights() ? RecordKind::kRights : record.kind) == kind &&
          records.is_news(record))
        records.add(record);
    }
  }
  return records;
}

}  // namespace

std::map<std::string, UtcTime> stored_revocations(const std::filesystem::path& state_dir) {
  std::map<std::string, UtcTime> revoked;
  const RecordSet records = stored({state_dir}, RecordKind::kRevocation);
  for (const auto& [key, entry] : records.entries()) {
    revoked[entry.record.subject] = entry.record.version;
  }
  return revoked;
}

Rights::Match stored_match(const std::vector<std::filesystem::path>& state_dirs,
                           const std::string& name) {
  const RecordSet records = stored(state_dirs, RecordKind::kRights);
  const Rights table = Rights::from_pages(records.table_pages()).value_or(Rights{});
  if (const Rights::Match* match = table.find_match(name)) return *match;
  std::vector<std::string> names;
  std::ranges::transform(table.matches, std::back_inserter(names), &Rights::Match::name);
  throw std::runtime_error(
      fmt::format("the stored plan has no match named {}; it has {}", name,
                  names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "))));
}

}  // namespace lockstep
