#include "core/control/record_set.h"

#include <utility>

#include "core/base/codec.h"
#include "core/base/ensure.h"
#include "core/base/host_name.h"

namespace lockstep {
namespace {

/// Of kCapacity. All of them still fit the count in a stored list.
constexpr size_t kSlackForMerging = 4;

/// Records of one class share their room, so that no feed's source can crowd out another's.
std::pair<RecordKind, std::string> class_of(const ControlRecord& record) {
  const bool stands_alone =
      record.kind == RecordKind::kRevocation || record.kind == RecordKind::kPart;
  return {stands_alone ? record.kind : RecordKind::kPin, record.feed()};
}

void toggle(RecordSet::Sums& sums, const RecordSet::Entry& entry) {
  sums[entry.bucket()] ^= static_cast<std::uint32_t>(entry.fingerprint >> 32U);
}

RecordSet::Key key_of(const ControlRecord& record) {
  return {record.kind, record.kind == RecordKind::kRights ? record.version : UtcTime{},
          record.subject, record.feed(),
          record.kind == RecordKind::kPart ? record.version : UtcTime{}};
}

/// No key with this kind, version and subject comes before it.
RecordSet::Key first_key(RecordKind kind, UtcTime version = {}, const std::string& subject = {}) {
  return {kind, version, subject, {}, UtcTime::min()};
}

}  // namespace

const ControlRecord* RecordSet::find(const ControlRecord& record) const {
  if (record.kind == RecordKind::kPart) return rival_of(record);
  const auto found = entries_.find(key_of(record));
  return found == entries_.end() ? nullptr : &found->second.record;
}

const ControlRecord* RecordSet::rival_of(const ControlRecord& part) const {
  for (auto entry = entries_.lower_bound(first_key(part.kind, {}, part.subject));
       entry != entries_.end() && entry->second.record.subject == part.subject; ++entry) {
    const ControlRecord& held = entry->second.record;
    if (held.version == part.version || (held.issuer.has_value() == part.issuer.has_value() &&
                                         applied_.covers(held) == applied_.covers(part))) {
      return &held;
    }
  }
  return nullptr;
}

void RecordSet::review_parts() {
  Applied applied;
  for (const auto& [version, table] : tables_) {
    applied = {std::max(applied.by_owner, table.applied.by_owner),
               std::max(applied.by_anyone, table.applied.by_anyone)};
  }
  if (std::exchange(applied_, applied) == applied) return;
  for (const auto& [key, entry] : entries(Lot::kParts)) {
    if (const ControlRecord* first = rival_of(entry.record); first != &entry.record) {
      erase(entries_.find(key_of(*first)));
    }
  }
}

RecordSet::Range RecordSet::page_entries(UtcTime version) const {
  return {entries_.lower_bound(first_key(RecordKind::kRights, version)),
          entries_.lower_bound(first_key(RecordKind::kRights, version + 1ns))};
}

std::vector<ControlRecord> RecordSet::pages(UtcTime version) const {
  std::vector<ControlRecord> found;
  for (const auto& [key, entry] : page_entries(version)) found.push_back(entry.record);
  return found;
}

std::vector<ControlRecord> RecordSet::table_pages() const {
  std::vector<ControlRecord> found;
  for (const auto& [version, lineage] : std::views::reverse(tables_)) {
    std::ranges::move(pages(version), std::back_inserter(found));
  }
  const ControlRecord* overruling = find(RecordKind::kOverruling, {});
  if (overruling != nullptr && !found.empty()) found.push_back(*overruling);
  return found;
}

bool RecordSet::is_replaced(UtcTime table_version) const {
  const ControlRecord* overruling = find(RecordKind::kOverruling, {});
  return (overruling != nullptr && table_version < overruling->version) ||
         std::ranges::any_of(tables_, [&](const auto& table) {
           return table.first > table_version && table.second.lineage.covers(table_version);
         });
}

const ControlRecord* RecordSet::control_for(RecordKind kind, const std::string& subject,
                                            const std::string& feed) const {
  const ControlRecord* own = find(kind, subject, feed);
  const ControlRecord* for_all = find(kind, subject);
  return own == nullptr || (for_all != nullptr && for_all->version > own->version) ? for_all : own;
}

std::vector<const ControlRecord*> RecordSet::alike(const ControlRecord& control) const {
  std::vector<const ControlRecord*> found;
  for (auto entry = entries_.lower_bound(first_key(control.kind, {}, control.subject));
       entry != entries_.end() && entry->second.record.kind == control.kind &&
       entry->second.record.subject == control.subject;
       ++entry) {
    found.push_back(&entry->second.record);
  }
  return found;
}

const ControlRecord* RecordSet::find(RecordKind kind, const std::string& subject,
                                     const std::string& feed) const {
  const auto found = entries_.find({kind, {}, subject, feed, {}});
  return found == entries_.end() ? nullptr : &found->second.record;
}

bool RecordSet::has_revoked_issuer(const ControlRecord& record) const {
  if (!record.issuer) return false;
  const ControlRecord* revocation = find(RecordKind::kRevocation, record.issuer->name);
  return revocation != nullptr && record.issuer->issued <= revocation->version;
}

bool RecordSet::is_news(const ControlRecord& record) const {
  if (record.kind == RecordKind::kRights && is_replaced(record.version)) return false;
  const ControlRecord* held = find(record);
  return !has_revoked_issuer(record) &&
         (held == nullptr ||
          std::tie(record.version, record.signature) > std::tie(held->version, held->signature));
}

bool RecordSet::fits(const ControlRecord& record, size_t times_capacity) const {
  const auto count = counts_.find(class_of(record));
  const size_t capacity = record.kind == RecordKind::kPart ? kPartCapacity : kCapacity;
  return count == counts_.end() || count->second < times_capacity * capacity ||
         find(record) != nullptr;
}

bool RecordSet::has_room_for(const ControlRecord& record) const { return fits(record, 1); }

bool RecordSet::can_learn(const ControlRecord& record) const {
  // The feed waits until two servers agree on these.
  const bool is_binding = record.feed().empty() && record.kind != RecordKind::kPart;
  return fits(record, is_binding ? kSlackForMerging : 1);
}

std::vector<ControlRecord> RecordSet::add(const ControlRecord& record) {
  if (const ControlRecord* rival = record.kind == RecordKind::kPart ? rival_of(record) : nullptr) {
    erase(entries_.find(key_of(*rival)));
  }
  const auto [place, is_new] = entries_.try_emplace(key_of(record));
  Entry& entry = place->second;
  toggle_in_sums(entry);
  entry = {record, Reader(digest_of(record.signature)).take<Fingerprint>()};
  toggle_in_sums(entry);

  std::vector<ControlRecord> fallen;
  if (is_new) ++counts_[class_of(record)];
  if (record.is_of_rights()) review_tables(record);
  if (record.kind != RecordKind::kRevocation) return fallen;
  for (auto control = entries_.lower_bound(first_key(RecordKind::kPin));
       control != entries_.end();) {
    if (has_revoked_issuer(control->second.record)) {
      fallen.push_back(control->second.record);
      if (fallen.back().kind == RecordKind::kRights) tables_.erase(fallen.back().version);
      control = erase(control);
    } else {
      ++control;
    }
  }
  review_parts();
  return fallen;
}

void RecordSet::review_tables(const ControlRecord& record) {
  if (record.kind == RecordKind::kRights) {
    const auto count = std::ranges::distance(page_entries(record.version));
    if (std::cmp_not_equal(count, Rights::page_count(record))) return;
    const std::optional<SignedRights> table = SignedRights::together(pages(record.version));
    if (!table) return;
    Table whole{table->lineage, {table->owner_applied_at, table->rights.applied_at}};
    for (const Rights::Host& host : table->rights.hosts) whole.hosts.push_back(node_id(host.name));
    tables_[record.version] = std::move(whole);
  }
  for (auto page = entries_.lower_bound(first_key(RecordKind::kRights, UtcTime::min()));
       page != entries_.end() && page->second.record.kind == RecordKind::kRights;) {
    const UtcTime version = page->second.record.version;
    if (is_replaced(version)) {
      tables_.erase(version);
      page = erase(page);
    } else {
      ++page;
    }
  }
  review_parts();
}

auto RecordSet::erase(std::map<Key, Entry>::iterator entry) -> std::map<Key, Entry>::iterator {
  toggle_in_sums(entry->second);
  ensure(counts_[class_of(entry->second.record)]-- > 0, "every record is counted in its class");
  return entries_.erase(entry);
}

void RecordSet::toggle_in_sums(const Entry& entry) {
  const Lot lot = entry.record.kind == RecordKind::kPart ? Lot::kParts : Lot::kControls;
  toggle(sums_.at(static_cast<size_t>(lot)), entry);
  if (lot == Lot::kControls && entry.record.feed().empty()) binding_sum_ ^= entry.fingerprint;
}

RecordSet::Range RecordSet::entries(Lot lot, std::string_view host) const {
  const auto from = [this](const std::string& subject) {
    return entries_.lower_bound(first_key(RecordKind::kPart, {}, subject));
  };
  if (lot == Lot::kControls) return {entries_.begin(), from("")};
  if (host.empty()) return {from(""), entries_.end()};
  return {from(std::string(host) + '/'), from(std::string(host) + "/~")};
}

RecordSet::Sums RecordSet::sums(Lot lot, std::string_view host) const {
  if (lot == Lot::kControls || host.empty()) return sums_.at(static_cast<size_t>(lot));
  Sums sums{};
  for (const auto& [key, entry] : entries(lot, host)) toggle(sums, entry);
  return sums;
}

Policy RecordSet::policy_for(const std::string& node, const std::string& feed) const {
  const auto in_force = [&](RecordKind kind, const std::string& subject) {
    const ControlRecord* record = control_for(kind, subject, feed);
    return record != nullptr && record->in_force ? record : nullptr;
  };
  Policy policy;
  if (const ControlRecord* pin = in_force(RecordKind::kPin, std::string(key_name(node))))
    policy.pinned_to = node_id(pin->argument);
  if (const ControlRecord* set = in_force(RecordKind::kLatency, {})) policy.latency = set->latency;
  policy.off_air = in_force(RecordKind::kOffAir, {}) != nullptr;
  for (auto ban = entries_.lower_bound(first_key(RecordKind::kBan));
       ban != entries_.end() && ban->second.record.kind == RecordKind::kBan; ++ban) {
    const ControlRecord& record = ban->second.record;
    if (in_force(RecordKind::kBan, record.subject) == &record) {
      std::ranges::copy(ids_with_key_of(record.subject), std::back_inserter(policy.banned));
    }
  }
  return policy;
}

}  // namespace lockstep
