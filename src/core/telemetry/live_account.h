// The account (core/account/account.h) of a feed that is still running. It holds each site's newest
// entries, and adds them up as the report would. Adjoining spans add up, so older entries are
// folded into totals, and a month of matches takes no more room or time than a minute.
#pragma once

#include <set>

#include "core/account/account.h"
#include "core/telemetry/history.h"

namespace lockstep {

/// What one site or edge has delivered in some time.
struct FrameCounts {
  std::uint64_t frames_played = 0;
  std::uint64_t frames_missed = 0;
  std::uint64_t frames_late = 0;
  Duration without_input{};
  Duration unrecorded{};
  /// Of what was played.
  Duration slate{};
  // How many frames each of those times would hold.
  std::uint64_t frames_without_input = 0;
  std::uint64_t frames_unrecorded = 0;
  std::uint64_t frames_of_slate = 0;
  /// Its channel showed another feed.
  Duration standby{};
  std::uint64_t frames_of_standby = 0;
  /// Nobody saw it played or missed.
  Duration unknown{};
  std::uint64_t frames_unknown = 0;
};

/// The counts are since this node's account began.
struct FrameTally : FrameCounts {
  /// Since the newest match began, if one has.
  FrameCounts in_match;
  // Of the losses that reach into the last minute.
  std::uint64_t recently_missed = 0;
  /// Those among them that no site got, through a fault at or before the source.
  std::map<Cause, std::uint64_t> recently_lost_upstream;
  std::uint64_t recently_unrecorded = 0;
  std::uint64_t recently_unknown = 0;
  /// The most that each count has been. An estimate may be revised, and Prometheus would take a
  /// counter that falls for a restart.
  std::uint64_t most_played = 0;
  std::uint64_t most_missed = 0;
  /// Gaps and unrecorded times, and for a site the times when it was dark.
  History losses;

  [[nodiscard]] std::uint64_t all_recently_lost_upstream() const {
    std::uint64_t all = 0;
    for (const auto& [cause, frames] : recently_lost_upstream) all += frames;
    return all;
  }
};

class LiveAccount {
 public:
  /// Call it first in each turn. `due` is the capture time that is being played, on `dating`.
  void advance(UtcTime due, Dating dating, size_t history_limit);
  /// The date at which the newest match began, or zero.
  void set_match_start(UtcTime date);

  /// Takes each entry once. `is_own` says that this node made it.
  void add(NodeEntry named, bool is_own);
  /// Takes those of the newest match that were stored before this node started.
  void recall(std::vector<NodeEntry> entries);
  /// The leader's entry that has not ended yet, if it still stands.
  void set_air(std::optional<Entry> growing) { air_ = std::move(growing); }
  /// Lists a host, whose entries for later than `told_until` are on their way. Without that time,
  /// none are.
  void expect(const std::string& site, const std::string& host, std::optional<FeedTime> told_until);
  void set_dark(const std::string& site, std::optional<UtcTime> since);
  /// What the host has played still counts for the site, as long as that has another.
  void forget(const std::string& site, const std::string& host);

  /// Does the sums that are out of date. Call it before those below.
  void add_up();
  [[nodiscard]] FrameTally of_site(const std::string& site) const { return of_host(site, ""); }
  [[nodiscard]] FrameTally of_host(const std::string& site, const std::string& host) const;
  /// The start of the earliest entry that is counted.
  [[nodiscard]] std::optional<UtcTime> since() const;

 private:
  struct Sums {
    FrameTally tally;
    /// The losses of about the last minute. One that is not missed is unrecorded.
    Runs recent;
    Spans recently_unknown;
  };
  struct Page {
    Sums folded;
    /// With the entries that are still held.
    Sums all;
    FrameCounts before_match;
    // What recall() has added. An earlier process's metrics have counted that.
    std::uint64_t recalled_played = 0;
    std::uint64_t recalled_missed = 0;
  };
  struct Site {
    std::map<std::string, HostRecord> hosts;
    /// One for each present host, and the site's own, which has no name.
    std::map<std::string, Page> pages{{"", {}}};
    /// All before this is folded.
    UtcTime from{};
    std::optional<UtcTime> dark_since;
    /// The capture time at which its sums will be out of date.
    UtcTime stale_at{};
  };
  using Sites = std::map<std::string, Site>;

  void add_from_source(const Entry& entry);
  /// Calls `use` with an Accountant of all that is known now.
  void with_accountant(const auto& use);
  /// Calls `use` with each of the site's pages, and its account from the fold until `until`.
  void for_each_page(Sites::value_type& site, const Accountant& accountant, UtcTime until,
                     const auto& use);
  void fold_if_full(Sites::value_type& site);
  void fold(Sites::value_type& site, UtcTime until);
  void count_before_match(Sites::value_type& site, const Accountant& accountant);
  void add_to(Sums& sums, const Account& account, bool is_site) const;
  [[nodiscard]] std::uint64_t frames_in(Duration time) const;
  [[nodiscard]] std::uint64_t unknown_frames_in(Duration time) const;

  Dating dating_;
  /// The first of this timeline. Entries are held by it, so that no step of the date upsets them.
  Dating steady_;
  UtcTime due_{};
  /// When this timeline took the place of another, if it did.
  UtcTime first_due_{};
  UtcTime match_date_{};
  size_t history_limit_ = 1;
  FeedRecord feed_;
  std::optional<Entry> air_;
  /// It gives the pace at an edge, which has no source's entries.
  Spell last_played_;
  std::optional<UtcTime> since_;
  Sites sites_;
  /// The hosts that have played as a site of their own.
  std::set<std::string> own_sites_;
};

}  // namespace lockstep
