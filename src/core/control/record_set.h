#pragma once

// The records that stand. Nodes that have seen the same records, in any order, hold equal sets. So
// they can spread by any path, with no node in charge.

#include <map>

#include "core/control/policy.h"
#include "core/crypto/record.h"

namespace lockstep {

class RecordSet {
 public:
  /// Of revocations, of each feed's controls, and of those for all feeds.
  static constexpr size_t kCapacity = 2048;
  static constexpr size_t kBuckets = 64;

  /// The kind, the subject and the feed.
  using Key = std::tuple<RecordKind, std::string, std::string>;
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

  [[nodiscard]] const ControlRecord* find(RecordKind kind, const std::string& subject,
                                          const std::string& feed = {}) const;
  /// The record that `record` would replace.
  [[nodiscard]] const ControlRecord* find(const ControlRecord& record) const {
    return find(record.kind, record.subject, record.feed());
  }
  [[nodiscard]] const std::map<Key, Entry>& entries() const { return entries_; }
  [[nodiscard]] const Sums& sums() const { return sums_; }
  /// Of what the admitting key has signed, which no source can keep changing.
  [[nodiscard]] std::uint64_t binding_sum() const { return binding_sum_; }
  /// Of a feed's own control and that for all feeds, the later holds.
  [[nodiscard]] Policy policy_for(const std::string& node, const std::string& feed) const;

 private:
  [[nodiscard]] bool has_revoked_issuer(const ControlRecord& record) const;
  void toggle_in_sums(const Entry& entry);

  std::map<Key, Entry> entries_;
  Sums sums_{};
  std::uint64_t binding_sum_ = 0;
  /// By whether they are revocations, and by feed.
  std::map<std::pair<bool, std::string>, size_t> counts_;
};

}  // namespace lockstep
