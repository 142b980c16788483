#include "core/control/record_set.h"

#include "core/base/codec.h"

namespace lockstep {

const ControlRecord* RecordSet::find(RecordKind kind, const std::string& subject) const {
  const auto found = entries_.find({kind, subject});
  return found == entries_.end() ? nullptr : &found->second.record;
}

bool RecordSet::has_revoked_issuer(const ControlRecord& record) const {
  if (!record.issuer) return false;
  const ControlRecord* revocation = find(RecordKind::kRevocation, record.issuer->name);
  return revocation != nullptr && record.issuer->issued <= revocation->version;
}

bool RecordSet::is_news(const ControlRecord& record) const {
  const ControlRecord* held = find(record.kind, record.subject);
  return !has_revoked_issuer(record) &&
         (held == nullptr ||
          std::tie(record.version, record.signature) > std::tie(held->version, held->signature));
}

bool RecordSet::has_room_for(const ControlRecord& record) const {
  const size_t alike =
      record.kind == RecordKind::kRevocation ? revocations_ : entries_.size() - revocations_;
  return alike < kCapacity || find(record.kind, record.subject) != nullptr;
}

std::vector<ControlRecord> RecordSet::add(const ControlRecord& record) {
  const auto [place, is_new] = entries_.try_emplace({record.kind, record.subject});
  Entry& entry = place->second;
  toggle_in_sums(entry);
  entry = {record, Reader(digest_of(record.signature)).take<Fingerprint>()};
  toggle_in_sums(entry);

  std::vector<ControlRecord> fallen;
  if (record.kind != RecordKind::kRevocation) return fallen;
  if (is_new) ++revocations_;
  for (auto control = entries_.lower_bound({RecordKind::kPin, {}}); control != entries_.end();) {
    if (has_revoked_issuer(control->second.record)) {
      toggle_in_sums(control->second);
      fallen.push_back(control->second.record);
      control = entries_.erase(control);
    } else {
      ++control;
    }
  }
  return fallen;
}

void RecordSet::toggle_in_sums(const Entry& entry) {
  sums_[entry.bucket()] ^= static_cast<std::uint32_t>(entry.fingerprint >> 32U);
}

Policy RecordSet::policy_for(const std::string& node) const {
  const auto in_force = [this](RecordKind kind, const std::string& subject) {
    const ControlRecord* record = find(kind, subject);
    return record != nullptr && record->in_force ? record : nullptr;
  };
  Policy policy;
  if (const ControlRecord* pin = in_force(RecordKind::kPin, node))
    policy.pinned_to = node_id(pin->relay);
  if (const ControlRecord* set = in_force(RecordKind::kLatency, {})) policy.latency = set->latency;
  policy.off_air = in_force(RecordKind::kOffAir, {}) != nullptr;
  for (auto ban = entries_.lower_bound({RecordKind::kBan, {}});
       ban != entries_.end() && ban->first.first == RecordKind::kBan; ++ban) {
    if (ban->second.record.in_force) policy.banned.push_back(node_id(ban->first.second));
  }
  return policy;
}

}  // namespace lockstep
