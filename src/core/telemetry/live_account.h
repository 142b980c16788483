// The account (account.h) of a feed that is still running. It holds each site's newest entries, and
// adds them up as the report would. Older ones are folded into totals, so that a month of matches
// takes no more room or time than a minute.
#pragma once

#include "core/telemetry/account.h"
#include "core/telemetry/history.h"

namespace lockstep {

/// What one site or edge has delivered, since this node's account began.
struct FrameTally {
  std::uint64_t frames_played = 0;
  std::uint64_t frames_missed = 0;
  Duration without_input{};
  Duration unrecorded{};
  // How many frames each of those times would hold.
  std::uint64_t frames_without_input = 0;
  std::uint64_t frames_unrecorded = 0;
  // In the last minute.
  std::uint64_t recently_missed = 0;
  /// Those among them that no site got, through a fault at or before the source.
  std::uint64_t recently_lost_upstream = 0;
  Cause last_upstream_cause = Cause::kDamaged;
  std::uint64_t recently_unrecorded = 0;
  /// The most that each count has been. A guess may be revised, and Prometheus would take a counter
  /// that falls for a restart.
  std::uint64_t most_played = 0;
  std::uint64_t most_missed = 0;
  /// Gaps and unrecorded times, and for a site the times when it was dark.
  History losses;
};

class LiveAccount {
 public:
  /// Call it first in each turn. `due` is the capture time that is being played, on `dating`.
  void advance(UtcTime due, Dating dating, size_t history_limit);

  /// Takes each entry once. `is_own` says that this node made it.
  void add(const NodeEntry& named, bool is_own);
  /// The leader's entry that has not ended yet, if it still stands.
  void set_air(std::optional<Entry> growing) { air_ = std::move(growing); }
  /// Lists a host, whose entries for later than `told_until` are on their way. Without that time,
  /// none are.
  void expect(const std::string& site, const std::string& host, std::optional<FeedTime> told_until);
  void set_dark(const std::string& site, std::optional<UtcTime> since);
  void forget(const std::string& site, const std::string& host);

  /// Does the sums that are out of date. Call it before those below.
  void add_up();
  [[nodiscard]] FrameTally of_site(const std::string& site) const;
  [[nodiscard]] FrameTally of_host(const std::string& site, const std::string& host) const;
  /// The start of the earliest entry that is counted.
  [[nodiscard]] std::optional<UtcTime> since() const;

 private:
  struct Loss {
    Span span;
    std::uint64_t frames = 0;
    bool is_unrecorded = false;
    std::optional<Cause> upstream_cause;
  };
  struct Sums {
    FrameTally tally;
    /// Those of about the last minute.
    std::vector<Loss> recent;
  };
  struct Page {
    Sums folded;
    /// With the entries that are still held.
    Sums all;
  };
  struct Site {
    [[nodiscard]] SiteReport report(const Accountant& accountant) const;

    std::string name;
    SiteRecord record;
    /// All before this is folded.
    UtcTime from{};
    Page whole;
    std::map<std::string, Page> hosts;
    std::optional<UtcTime> dark_since;
    /// The capture time at which its sums will be out of date.
    UtcTime stale_at{};
  };

  [[nodiscard]] FeedRecord owed() const;
  void add_from_source(const Entry& entry);
  void fold_if_full(Site& site);
  void fold(Site& site, UtcTime until);
  void add_up(Site& site, const Accountant& accountant);
  /// Adds the losses of `account` before `until` to the lists of `sums`.
  void list_losses(Sums& sums, const Account& account, UtcTime until, bool is_site) const;
  [[nodiscard]] FrameTally tally_of(const Page& page) const;
  [[nodiscard]] std::uint64_t frames_in(Duration time) const;

  Dating dating_;
  /// The first of this timeline. Entries are held by it, so that no step of the date upsets them.
  Dating steady_;
  UtcTime due_{};
  size_t history_limit_ = 1;
  FeedRecord feed_;
  std::optional<Entry> air_;
  Duration frame_time_{};
  std::optional<UtcTime> since_;
  std::map<std::string, Site> sites_;
};

}  // namespace lockstep
