#pragma once

// What a host keeps on its disk besides the operator's controls, so that a restart does not leave
// it a stranger. It needs none of it: a host with an empty disk only depends more on others.
//
// The servers that it knew let it join although every address in its file is dead. A source also
// keeps each feed's newest signed epoch, so that it does not take being cut off for being the
// first. An edge that is stopped keeps its place in each feed's log. Sources and voters keep each
// feed's roll, and whom they have sided with (lease/roll.h).

#include "core/host/memory_format.h"
#include "core/host/open_feed.h"

namespace lockstep {

class Memory {
 public:
  /// Takes up what take_unsaved() gave before a restart. What it cannot read, it leaves.
  void restore(ByteView saved);
  /// What to store, if enough has changed since the last call.
  std::optional<Bytes> take_unsaved();
  /// Contents are numbered from 1, in the order in which they were taken.
  void note_stored(std::uint64_t content) { stored_ = content; }
  [[nodiscard]] bool has_stored(std::uint64_t content) const { return stored_ >= content; }

  /// Returns whether the servers changed.
  bool review(LocalTime now, const Certificate& own, const OpenFeeds& feeds);

  void note_stop(const OpenFeeds& feeds);
  /// Gives each only once.
  std::optional<Bookmark> take_bookmark(const std::string& feed);

  [[nodiscard]] const std::vector<Address>& servers() const { return kept_.servers; }
  /// Null if there is none.
  [[nodiscard]] const SignedEpoch* epoch_of(std::string_view feed) const;
  /// Null if there are none.
  [[nodiscard]] const Bytes* papers_of(const std::string& feed) const;
  /// Returns the number of the first content that has them.
  std::uint64_t keep_papers(const std::string& feed, Bytes papers);
  /// If there are too many, drops those that are not in use.
  void bound_papers(const std::function<bool(const std::string& feed)>& is_in_use);

 private:
  using Feed = Remembered::Feed;

  void review_epoch(const Node& node);

  Remembered kept_;
  /// The last run's.
  std::map<std::string, Bookmark> bookmarks_;
  bool is_unsaved_ = false;
  std::uint64_t taken_ = 0;
  std::uint64_t stored_ = 0;
  LocalTime next_review_ = kLongAgo;
};

}  // namespace lockstep
