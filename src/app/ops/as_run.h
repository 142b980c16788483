// Sorts the entries of one or more stored records by feed, site and host, for the account of a span
// of time (core/telemetry/account.h).
#pragma once

#include <map>
#include <unordered_set>

#include "app/ops/source_runs.h"
#include "core/telemetry/account.h"

namespace lockstep {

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

  /// In order of feed and name. Entries for the last moments before `now` are still on their way,
  /// so nobody is blamed for those.
  [[nodiscard]] std::vector<SiteReport> sites(UtcTime now) const;
  /// What the figures of `sites` do not show, in plain words: faults in the sources' input, and
  /// times that are missing from the sources' records.
  [[nodiscard]] std::vector<std::string> remarks(const std::vector<SiteReport>& sites) const;

 private:
  using Sites = std::map<std::string, SiteRecord>;
  struct Feed {
    FeedRecord owed;
    SourceRuns source_runs;
    /// By the site that each entry bears.
    Sites sites;
    std::unordered_set<std::string> hosts_of_sites;
    /// By host.
    std::map<std::string, RunsAround> around;
    /// By host, as a list holds at whichever site the host is.
    std::map<std::string, std::vector<Entry>> output_lists;
    /// For each node, the boots and numbers of its entries.
    std::map<std::string, std::unordered_set<std::uint64_t>> seen;
    std::vector<NodeEntry> input_faults;

    bool has_match = false;

    HostRecord& host(const std::string& site, const std::string& name);
    /// A host goes by its own name until it has heard that it may use its site's.
    [[nodiscard]] bool is_alias(const std::string& site, const Sites& among) const;
    /// By the site that each host was of at the time.
    [[nodiscard]] Sites as_played() const;
  };

  [[nodiscard]] FeedRecord owed_by(const Feed& feed, UtcTime now) const;

  Span span_;
  std::map<std::string, Feed> feeds_;
};

}  // namespace lockstep
