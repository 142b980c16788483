// The leading source puts each match on record, so a backup of the record alone gives its report,
// and so does a source whose plan no longer has it. No later plan takes away what has begun.
#pragma once

#include <filesystem>
#include <map>

#include "app/record/stored_match.h"
#include "core/account/entry.h"

namespace lockstep {

/// The entries of matches, and of outages at their kick-offs, in these folders' files for about
/// that span. It checks no seal.
std::vector<NodeEntry> recorded_matches(const std::vector<std::filesystem::path>& folders,
                                        const Span& span);

/// What only the record says of it counts once the caller has found it again among trusted entries.
struct KnownMatch {
  /// What `--match` takes: its name, with "@" and its kick-off if a later match has that name too.
  std::string title;
  std::string name;
  Period period;
  bool is_period_proven = true;
  /// A later plan has given all of it another name, under which it is billed.
  bool is_renamed = false;
  /// Each source ends a dropped match when it hears of that. This is the earliest such end.
  UtcTime first_ended = kAllTime.to;
  /// Times that have been replaced count only from when they came into force.
  UtcTime counts_from{};
  /// Each with the time at which the match left it, or the end of all time.
  using Feeds = std::map<std::string, UtcTime>;
  Feeds feeds;
  /// Those whose sources have put it on record, which they do once it has begun.
  Feeds recorded_feeds;

  /// Its kick-off, for a feed that never had it.
  [[nodiscard]] UtcTime end_on(const std::string& feed) const;
  void prove_by(const NodeEntry& trusted);
};

/// By title.
std::map<std::string, KnownMatch> known_matches(const StoredMatches& planned,
                                                std::vector<NodeEntry> recorded);

}  // namespace lockstep
