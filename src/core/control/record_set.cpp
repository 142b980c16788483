#include "core/control/record_set.h"

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// Records of one class share their room, so that no feed's source can crowd out another's.
std::pair<bool, std::string> class_of(const ControlRecord& record) {
  return {record.kind == RecordKind::kRevocation, record.feed()};
}

}  // namespace

const ControlRecord* RecordSet::find(RecordKind kind, const std::string& subject,
                                     const std::string& feed) const {
  const auto found = entries_.find({kind, subject, feed});
  return found == entries_.end() ? nullptr : &found->second.record;
}

bool RecordSet::has_revoked_issuer(const ControlRecord& record) const {
  if (!record.issuer) return false;
  const ControlRecord* revocation = find(RecordKind::kRevocation, record.issuer->name);
  return revocation != nullptr && record.issuer->issued <= revocation->version;
}

bool RecordSet::is_news(const ControlRecord& record) const {
  const ControlRecord* held = find(record);
  return !has_revoked_issuer(record) &&
         (held == nullptr ||
          std::tie(record.version, record.signature) > std::tie(held->version, held->signature));
}

bool RecordSet::has_room_for(const ControlRecord& record) const {
  const auto alike = counts_.find(class_of(record));
  return alike == counts_.end() || alike->second < kCapacity || find(record) != nullptr;
}

std::vector<ControlRecord> RecordSet::add(const ControlRecord& record) {
  const auto [place, is_new] = entries_.try_emplace({record.kind, record.subject, record.feed()});
  Entry& entry = place->second;
  toggle_in_sums(entry);
  entry = {record, Reader(digest_of(record.signature)).take<Fingerprint>()};
  toggle_in_sums(entry);

  std::vector<ControlRecord> fallen;
  if (is_new) ++counts_[class_of(record)];
  if (record.kind != RecordKind::kRevocation) return fallen;
  for (auto control = entries_.lower_bound({RecordKind::kPin, {}, {}});
       control != entries_.end();) {
    if (has_revoked_issuer(control->second.record)) {
      toggle_in_sums(control->second);
      --counts_[class_of(control->second.record)];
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
  if (!entry.record.issuer) binding_sum_ ^= entry.fingerprint;
}

Policy RecordSet::policy_for(const std::string& node, const std::string& feed) const {
  const auto in_force = [&](RecordKind kind, const std::string& subject) {
    const ControlRecord* record = find(kind, subject, feed);
    const ControlRecord* for_all = find(kind, subject);
    if (record == nullptr || (for_all != nullptr && for_all->version > record->version)) {
      record = for_all;
    }
    return record != nullptr && record->in_force ? record : nullptr;
  };
  Policy policy;
  if (const ControlRecord* pin = in_force(RecordKind::kPin, node))
    policy.pinned_to = node_id(pin->argument);
  if (const ControlRecord* set = in_force(RecordKind::kLatency, {})) policy.latency = set->latency;
  policy.off_air = in_force(RecordKind::kOffAir, {}) != nullptr;
  for (auto ban = entries_.lower_bound({RecordKind::kBan, {}, {}});
       ban != entries_.end() && ban->second.record.kind == RecordKind::kBan; ++ban) {
    const ControlRecord& record = ban->second.record;
    if (in_force(RecordKind::kBan, record.subject) == &record) {
      policy.banned.push_back(node_id(record.subject));
    }
  }
  return policy;
}

}  // namespace lockstep
