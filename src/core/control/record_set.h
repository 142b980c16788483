#pragma once

#include <map>

#include "core/crypto/record.h"
#include "core/tree/policy.h"

namespace lockstep {

/// The records that stand. Nodes that have seen the same records, in any order, hold equal sets.
class RecordSet {
 public:
  /// Of revocations, and of controls.
  static constexpr size_t kCapacity = 2048;
  static constexpr size_t kBuckets = 64;

  using Key = std::pair<RecordKind, std::string>;
  using Fingerprint = std::uint64_t;
  /// The sum of the fingerprints in each bucket, by which two sets find where they differ.
  using Sums = std::array<std::uint32_t, kBuckets>;

  struct Entry {
    ControlRecord record;
    Fingerprint fingerprint = 0;

    [[nodiscard]] size_t bucket() const { return fingerprint % kBuckets; }
  };

  /// Whether `record`, if genuine, would change anything.
  [[nodiscard]] bool is_news(const ControlRecord& record) const;
  [[nodiscard]] bool has_room_for(const ControlRecord& record) const;
  /// Takes genuine news. Returns the controls that fell because it revoked their issuer.
  std::vector<ControlRecord> add(const ControlRecord& record);

  [[nodiscard]] const ControlRecord* find(RecordKind kind, const std::string& subject) const;
  [[nodiscard]] const std::map<Key, Entry>& entries() const { return entries_; }
  [[nodiscard]] const Sums& sums() const { return sums_; }
  [[nodiscard]] Policy policy_for(const std::string& node) const;

 private:
  [[nodiscard]] bool has_revoked_issuer(const ControlRecord& record) const;
  void toggle_in_sums(const Entry& entry);

  std::map<Key, Entry> entries_;
  Sums sums_{};
  size_t revocations_ = 0;
};

}  // namespace lockstep
