#include "app/keys/admissions.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/keys/files.h"
#include "core/base/codec.h"
#include "core/control/revocations.h"

namespace lockstep {

std::optional<Admissions> Admissions::load(const std::filesystem::path& file) {
  if (!exists(symlink_status(file))) return std::nullopt;
  const Bytes content = read_wrapped(file, FileKind::kAdmissions);
  Reader reader(content);
  Admissions list;
  reader.get(list.authority);
  reader.get(list.hosts);
  reader.get(list.revocations);
  reader.get(list.rights.old_pages);
  // Earlier releases' lists end here.
  if (!reader.rest().empty()) {
    reader.get(list.feeds);
    reader.get(list.operators);
    reader.get(list.stamps);
    reader.get(list.unconfirmed);
  }
  const std::optional<RightsFile> rights =
      reader.rest().empty() ? list.rights : unpack<RightsFile>(reader.rest());
  if (!reader.ok() || !rights) throw std::runtime_error(file.string() + " is damaged");
  list.rights = *rights;
  return list;
}

void Admissions::save(const std::filesystem::path& file) const {
  Bytes content = encode(authority, hosts, revocations, std::vector<ControlRecord>{}, feeds,
                         operators, stamps, unconfirmed);
  LogPacker(content).put(rights);
  write_wrapped(file, FileKind::kAdmissions,
                "Keep it with the plan, and from the sites: it is how a removed host is known.",
                content, IfExists::kReplace);
}

void Admissions::revoke(const Authority& key, const std::string& name, UtcTime issued_up_to) {
  if (issued_up_to <= revoked_until(name)) return;
  const size_t replaced =
      std::erase_if(revocations, [&](const auto& held) { return held.subject == name; });
  if (replaced == 0 && revocations.size() >= RevocationSet::kCapacity) {
    throw std::runtime_error(fmt::format(
        "nothing was written, since {} cannot be revoked: a set holds at most {} revocations. Keep "
        "it in the plan with no rights, or give all hosts keys from a new admitting key",
        name, RevocationSet::kCapacity));
  }
  revocations.push_back(ControlRecord::revocation(key, name, issued_up_to));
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
