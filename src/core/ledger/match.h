#pragma once

// What the feed's ledger shows of a source's own input, its copy of the stream. Only equal bytes
// show that the two are one stream. Equal pictures and time stamps prove nothing, and serve only to
// refuse pictures that may have aired.

#include "core/ledger/ledger.h"

namespace lockstep {

struct Match {
  /// One picture, by its number in each ledger.
  struct Pair {
    Ledger::Number feed = 0;
    Ledger::Number copy = 0;
    /// When the feed had it.
    LocalTime aired_at{};
    /// How much later the copy had it. It is negative for a copy that is ahead.
    Duration lag{};
    /// A second muxer may stamp the pictures anew.
    bool has_same_stamp = true;
  };

  /// The copy's newest picture that has aired.
  std::optional<Pair> pair;
  /// The last whole pictures to be compared were the same bytes.
  bool was_equal = false;
  /// A picture has come in other bytes, and no whole group has since come in the same bytes.
  bool has_differed = false;
  bool has_group_differed = false;
  /// How many of those pictures no loss accounts for.
  int unexplained = 0;
  /// The copy has had other pictures at the feed's own time stamps, so no lag can explain it.
  bool is_told_apart = false;

  [[nodiscard]] bool has_another_muxer() const { return has_differed && unexplained > 1; }
  [[nodiscard]] bool has_same_bytes() const { return pair && was_equal && !has_another_muxer(); }

  /// Of a frame in either ledger. A loss of sound or tables shows only in a later frame than the
  /// one that it has changed.
  void note_flaw() { unexplained = std::max(unexplained - 2, -2); }
};

/// `last` is what the last call returned for this copy and this feed. The work goes with the number
/// of pictures that the copy has had since its pair.
[[nodiscard]] Match match(const Ledger& feed, const Ledger& copy, Match last = {});

/// Whether anything suggests that the copy has the feed's pictures, sooner or later.
[[nodiscard]] bool may_share_pictures(const Ledger& feed, const Ledger& copy, const Match& found);

/// For a copy that has no pair: whether nothing could show it, if it were the feed's stream,
/// lagging behind a muxer that stamps it anew.
[[nodiscard]] bool may_hide_lag(const Ledger& feed, const Ledger& copy, const Match& found);

/// The copy's first picture from which on none can have aired, even if the feed has gone on unseen
/// until `horizon`. Nothing if it has none yet.
[[nodiscard]] std::optional<Ledger::Number> first_unaired(const Ledger& feed, const Ledger& copy,
                                                          const Match& found,
                                                          LocalTime horizon = kLongAgo);

}  // namespace lockstep
