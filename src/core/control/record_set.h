#pragma once

// The records that stand. Nodes that have seen the same records, in any order, hold equal sets. So
// they can spread by any path, with no node in charge.
//
// A table of rights takes several records, and stands only whole. So its pages give way only to a
// table that replaces it, and of which every page is here; see signed_rights.h.
//
// The hosts' parts of a plan are handed in before its table, which may never come, and an
// operator's fall with their key. So each page of a part has four places: for the admitting key and
// for operators, the latest whose table is here, and the latest that still waits.

#include <map>
#include <ranges>

#include "core/control/policy.h"
#include "core/control/signed_rights.h"

namespace lockstep {

/// Records are compared in two lots, so that the feed never waits for the plan.
enum class Lot : std::uint8_t {
  /// Every node holds all of these.
  kControls,
  /// The hosts' parts of the plan. A server holds all, and an edge its own and its sources'.
  kParts,
};

class RecordSet {
 public:
  /// Of revocations, of each feed's controls, and of those for all feeds.
  static constexpr size_t kCapacity = 2048;
  static constexpr size_t kPartCapacity = 16384;
  static constexpr size_t kBuckets = 64;

  /// The kind, a table's version, the subject, the feed, and a part's version.
  using Key = std::tuple<RecordKind, UtcTime, std::string, std::string, UtcTime>;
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
  [[nodiscard]] bool has_revoked_issuer(const ControlRecord& record) const;
  /// For a record that an operator hands to this node.
  [[nodiscard]] bool has_room_for(const ControlRecord& record) const;
  /// For one that the set has taken. Nodes that were apart may each have filled their room.
  [[nodiscard]] bool can_learn(const ControlRecord& record) const;
  /// Takes genuine news. Returns the controls that fell because it revoked their issuer.
  std::vector<ControlRecord> add(const ControlRecord& record);

  [[nodiscard]] const ControlRecord* find(RecordKind kind, const std::string& subject,
                                          const std::string& feed = {}) const;
  /// The record that `record` would replace.
  [[nodiscard]] const ControlRecord* find(const ControlRecord& record) const;
  /// Of a feed's own control and that for all feeds, the later. It may be an undoing.
  [[nodiscard]] const ControlRecord* control_for(RecordKind kind, const std::string& subject,
                                                 const std::string& feed) const;
  /// The controls of one kind and subject: that for all feeds first, and then each feed's.
  [[nodiscard]] std::vector<const ControlRecord*> alike(const ControlRecord& control) const;

  /// The pages of one table, as far as they are here.
  [[nodiscard]] std::vector<ControlRecord> pages(UtcTime version) const;
  /// The records of the whole tables that stand, the latest first.
  [[nodiscard]] std::vector<ControlRecord> table_pages() const;
  /// Up to which version the parts of the admitting key and of operators have their table.
  struct Applied {
    UtcTime by_owner{};
    UtcTime by_anyone{};

    [[nodiscard]] bool covers(const ControlRecord& part) const {
      return part.version <= (part.issuer ? by_anyone : by_owner);
    }
    bool operator==(const Applied&) const = default;
  };
  [[nodiscard]] const Applied& applied() const { return applied_; }
  struct Table {
    Lineage lineage;
    Applied applied;
    /// Those of its plan.
    std::vector<NodeId> hosts;
  };
  /// Those tables, by version.
  [[nodiscard]] const std::map<UtcTime, Table>& tables() const { return tables_; }
  /// Of the latest of them.
  [[nodiscard]] std::optional<UtcTime> table_version() const {
    return tables_.empty() ? std::nullopt : std::optional(tables_.rbegin()->first);
  }
  [[nodiscard]] const std::map<Key, Entry>& entries() const { return entries_; }
  using Range = std::ranges::subrange<std::map<Key, Entry>::const_iterator>;
  /// Of the parts, only those of `host` if it is named.
  [[nodiscard]] Range entries(Lot lot, std::string_view host = {}) const;
  [[nodiscard]] Sums sums(Lot lot, std::string_view host = {}) const;
  /// Of what is signed for all feeds, parts aside, which no source can keep changing.
  [[nodiscard]] std::uint64_t binding_sum() const { return binding_sum_; }
  [[nodiscard]] Policy policy_for(const std::string& node, const std::string& feed) const;

 private:
  void toggle_in_sums(const Entry& entry);
  std::map<Key, Entry>::iterator erase(std::map<Key, Entry>::iterator entry);
  [[nodiscard]] bool fits(const ControlRecord& record, size_t times_capacity) const;
  [[nodiscard]] Range page_entries(UtcTime version) const;
  [[nodiscard]] bool is_replaced(UtcTime table_version) const;
  void review_tables(const ControlRecord& record);
  /// The page in the same place as this one of a part.
  [[nodiscard]] const ControlRecord* rival_of(const ControlRecord& part) const;
  void review_parts();

  std::map<Key, Entry> entries_;
  std::map<UtcTime, Table> tables_;
  /// The latest of those tables'.
  Applied applied_;
  /// By lot.
  std::array<Sums, 2> sums_{};
  std::uint64_t binding_sum_ = 0;
  /// By class and feed.
  std::map<std::pair<RecordKind, std::string>, size_t> counts_;
};

}  // namespace lockstep
