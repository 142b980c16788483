#pragma once

// Revocations only accumulate, so they need no order and no vote. Nodes that have seen the same
// ones hold equal sets, and each refuses a key as soon as it sees its revocation.

#include <map>

#include "core/crypto/record.h"

namespace lockstep {

class RevocationSet {
 public:
  /// How many revocations an operator may hand in.
  static constexpr size_t kCapacity = 2048;
  static constexpr size_t kBuckets = 64;

  using Fingerprint = std::uint64_t;
  /// The sum of the fingerprints in each bucket, by which two sets find where they differ.
  using Sums = std::array<std::uint32_t, kBuckets>;

  struct Held {
    ControlRecord record;
    Fingerprint fingerprint = 0;

    [[nodiscard]] size_t bucket() const { return fingerprint % kBuckets; }
  };

  /// Whether `record`, if genuine, is a revocation that would change anything.
  [[nodiscard]] bool is_news(const ControlRecord& record) const;
  [[nodiscard]] bool has_room_for(const ControlRecord& record) const { return fits(record, 1); }
  /// For one that the set has taken. Nodes that were apart may each have filled their room.
  [[nodiscard]] bool can_learn(const ControlRecord& record) const { return fits(record, 4); }
  /// Takes genuine news.
  void add(const ControlRecord& record);

  /// Null if no key of that name is revoked.
  [[nodiscard]] const ControlRecord* find(std::string_view name) const;
  [[nodiscard]] bool covers(std::string_view name, UtcTime issued) const {
    return find(name) != nullptr && issued <= find(name)->version;
  }
  /// By name.
  [[nodiscard]] const std::map<std::string, Held, std::less<>>& all() const { return held_; }
  [[nodiscard]] const Sums& sums() const { return sums_; }

 private:
  [[nodiscard]] bool fits(const ControlRecord& record, size_t times_capacity) const {
    return held_.size() < times_capacity * kCapacity || held_.contains(record.subject);
  }

  std::map<std::string, Held, std::less<>> held_;
  Sums sums_{};
};

}  // namespace lockstep
