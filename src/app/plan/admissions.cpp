#include "app/plan/admissions.h"

#include <algorithm>

#include "app/keys/files.h"
#include "core/base/codec.h"

namespace lockstep {

std::optional<Admissions> Admissions::load(const std::filesystem::path& file) {
  if (!exists(symlink_status(file))) return std::nullopt;
  const Bytes content = read_wrapped(file, FileKind::kAdmissions);
  Reader reader(content);
  Admissions list;
  reader.get(list.authority);
  reader.get(list.hosts);
  reader.get(list.revocations);
  reader.get(list.rights);
  // Earlier releases' lists end here.
  if (!reader.rest().empty()) {
    reader.get(list.feeds);
    reader.get(list.operators);
  }
  if (!reader.ok()) throw std::runtime_error(file.string() + " is damaged");
  return list;
}

void Admissions::save(const std::filesystem::path& file) const {
  write_wrapped(file, FileKind::kAdmissions,
                "Keep it with the plan: it is how a removed host is known. It holds no secret.",
                encode(authority, hosts, revocations, rights, feeds, operators),
                IfExists::kReplace);
}

const Certificate* Admissions::find(std::string_view name) const {
  const std::vector<Certificate>& keys = is_operator(name) ? operators : hosts;
  const auto found = std::ranges::find(keys, name, &Certificate::name);
  return found != keys.end() ? &*found : nullptr;
}

UtcTime Admissions::revoked_until(std::string_view name) const {
  const auto found = std::ranges::find(revocations, name, &ControlRecord::subject);
  return found != revocations.end() ? found->version : UtcTime{};
}

}  // namespace lockstep
