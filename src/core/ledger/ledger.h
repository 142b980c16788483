#pragma once

// The last seconds of one stream of pictures, without their bytes. A source keeps a ledger of what
// has gone on air, and one of its own input. match.h compares the two.

#include <algorithm>
#include <array>
#include <deque>
#include <utility>
#include <vector>

#include "core/ledger/picture_id.h"

namespace lockstep {

class Ledger {
 public:
  /// A copy that is further behind or ahead passes for another stream.
  static constexpr Duration kMostLag = 10s;
  /// Pictures stray from their time stamps by up to a second.
  static constexpr Duration kMemory = kMostLag + 1s;
  static constexpr size_t kMostEntries = 4096;

  using Number = std::uint64_t;

  struct Picture {
    /// Its place in the order. Numbers that are left out are a loss.
    Number number = 0;
    /// When it came, or went on air. Ledgers that are compared use one clock.
    LocalTime time{};
    PictureId id;
    bool follows_loss = false;
    /// Roughly what its stamp would be, if it has none and something else tells.
    std::optional<ts::Ticks> near_stamp;
  };

  struct Entry : Picture {
    /// Its stamp, or failing that the last stamp and the time since.
    std::optional<ts::Ticks> clock;
    /// How far that has been run on from the last stamp.
    Duration guessed{};
    /// By that clock, from the entry before.
    std::optional<Duration> step;
    /// The stamps begin afresh here.
    bool is_seam = false;
    /// Pictures may be missing just before it.
    bool follows_hole = false;
    /// An earlier entry had the same picture, as in a clip that loops.
    bool recurs = false;
  };
  using Entries = std::deque<Entry>;
  using Iterator = Entries::const_iterator;

  /// In any order. It replaces one of the same number. Entries are kept for twice kMemory, since a
  /// picture that has waited for that long must still be compared with those before it.
  void add(const Picture& picture);
  /// Those numbers are given afresh.
  void forget_from(Number first);

  /// By number.
  [[nodiscard]] const Entries& entries() const { return entries_; }
  /// The first entry with that number or a higher one.
  [[nodiscard]] Iterator from(Number number) const;
  /// Null if it is not held.
  [[nodiscard]] const Entry* find(Number number) const;

  /// Calls `visit` with each entry that has content and that head, oldest first.
  template <class Visit>
  void for_each_with(std::uint64_t head, Visit visit) const {
    const Bucket& bucket = heads_[head % kBuckets];
    for (auto at = std::ranges::lower_bound(bucket, Head{head, 0});
         at != bucket.end() && at->first == head; ++at)
      visit(*from(at->second));
  }

 private:
  using Head = std::pair<std::uint64_t, Number>;
  /// In order. A tree would miss the cache at each level, once a host has many feeds.
  using Bucket = std::vector<Head>;
  static constexpr size_t kBuckets = 127;

  /// Returns the last entry before it with the same head.
  std::optional<Number> list_head(const Picture& picture);
  void unlist_head(const Picture& picture);
  /// Works out what follows from the entry before it.
  void relate(size_t index);

  Entries entries_;
  std::array<Bucket, kBuckets> heads_;
};

}  // namespace lockstep
