// Sorts the entries of one or more stored records by feed, site and host, for the account of a span
// of time (core/account/account.h).
#pragma once

#include <map>
#include <set>

#include "app/record/source_runs.h"
#include "core/account/account.h"

namespace lockstep {

/// So long after a span's end, whoever has told nothing of it is charged with that.
inline constexpr Duration kOverAfter = 2 * kEntryPeriod;

/// Takes entries in any order, and more than once.
class AsRun {
 public:
  AsRun(UtcTime from, UtcTime to) : span_{from, to} {}
  AsRun(const AsRun&) = delete;
  AsRun& operator=(const AsRun&) = delete;

  /// An edge's frames show that the feed was on air only if `first_hand`, from a record that the
  /// operator named. Otherwise one edge could make all the others look absent.
  void add(const NodeEntry& named, bool first_hand = true);

  /// The plan has `feed` on air for all of the span, so no record is needed to show that.
  void expect_match(const std::string& feed) { feeds_[feed].has_match = true; }

  /// The record has later days than were read.
  void note_cut_short() { is_cut_short_ = true; }

  /// In order of feed and name. Entries for the last moments before `now` are still on their way,
  /// so nobody is blamed for those.
  [[nodiscard]] std::vector<SiteReport> sites(UtcTime now);
  /// What the figures of `sites` do not show, in plain words: faults in the sources' input,
  /// times that are missing from the sources' records, and time that is unknown.
  [[nodiscard]] std::vector<std::string> remarks(const std::vector<SiteReport>& sites) const;

 private:
  /// The numbers of the entries that have come, as runs from the first to the one after the last.
  class Seen {
   public:
    /// Returns whether it is new.
    bool add(std::uint64_t number);

   private:
    std::map<std::uint64_t, std::uint64_t> runs_;
  };
  struct Feed {
    FeedRecord record;
    SourceRuns source_runs;
    std::map<std::string, HostRecord> hosts;
    /// By site: the hosts that it had, or should have had, before the span's end.
    std::map<std::string, std::map<std::string, SupplyFigures>> sites;
    /// Each is a site, and a host of it that had or was to have a right.
    std::set<std::pair<std::string, std::string>> named_in_terms;
    /// By node and boot.
    std::map<std::pair<std::string, std::uint32_t>, Seen> seen;
    std::vector<NodeEntry> input_faults;
    std::set<std::string> sources;
    /// By edge: no entry of its own or its takers is still to come for any earlier time.
    std::map<std::string, UtcTime, std::less<>> handed_in_until;
    bool has_match = false;
  };

  void add_from_edge(Feed& feed, const NodeEntry& named) const;
  static void settle_rows(Feed& feed, const Accountant& accountant, UtcTime until);
  [[nodiscard]] std::vector<std::string> awaited_by(const SiteReport& site, const Feed& feed) const;
  [[nodiscard]] FeedRecord record_of(const Feed& feed, UtcTime now) const;

  Span span_;
  bool is_cut_short_ = false;
  std::map<std::string, Feed> feeds_;
};

}  // namespace lockstep
