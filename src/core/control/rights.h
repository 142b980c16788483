#pragma once

// Which sites may have which feeds, and when. The log holds this table as facts (see fact_keys.h).

#include <map>
#include <memory>
#include <set>
#include <span>
#include <unordered_map>

#include "core/base/membership.h"
#include "core/crypto/record.h"

namespace lockstep {

/// In place of a feed's name or a holder's: all of them.
inline constexpr std::string_view kEvery = "*";

/// From `from` until just before `until`, by the date that the feed's source signs.
struct Period {
  UtcTime from{};
  /// The last date that a message can hold, in 2067.
  UtcTime until{Duration::max() / 3};

  [[nodiscard]] bool contains(UtcTime date) const { return from <= date && date < until; }
  [[nodiscard]] bool overlaps(const Period& other) const {
    return from < other.until && other.from < until;
  }
  [[nodiscard]] bool covers(const Period& other) const {
    return from <= other.from && other.until <= until;
  }
  [[nodiscard]] bool has_end() const { return until != Period{}.until; }
  auto operator<=>(const Period&) const = default;
  static auto fields(auto& self) { return std::tie(self.from, self.until); }
};

/// Releases before the log cut a grant to everyone, or of every feed, down when it crossed a
/// withdrawal. Such a grant keeps the lower halves of the hashes of the names that it leaves out.
struct GrantExceptions {
  std::vector<std::uint32_t> edges;
  std::vector<std::uint32_t> feeds;

  [[nodiscard]] bool empty() const { return edges.empty() && feeds.empty(); }
  [[nodiscard]] bool leave_out(NodeId edge, std::string_view feed) const;
  auto operator<=>(const GrantExceptions&) const = default;
  static auto fields(auto& self) { return std::tie(self.edges, self.feeds); }
};

/// The table as the operator states it.
struct Rights {
  /// A node's own file may name any site, so only this says which nodes belong to one.
  struct Site {
    std::string name;
    std::vector<std::string> nodes;

    bool operator==(const Site&) const = default;
    static auto fields(auto& self) { return std::tie(self.name, self.nodes); }
  };
  /// Sites and edges that are granted the same.
  struct Group {
    std::string name;
    std::vector<std::string> members;

    bool operator==(const Group&) const = default;
  };
  struct Grant {
    std::string feed;
    /// Names of groups, sites or edges.
    std::vector<std::string> holders;
    Period period;
    GrantExceptions exceptions;

    bool operator==(const Grant&) const = default;
    /// As those releases stored it.
    static auto fields(auto& self) { return std::tie(self.feed, self.holders, self.period); }
  };
  /// It follows the match when that is moved or extended.
  struct MatchGrant {
    std::string match;
    std::vector<std::string> holders;

    bool operator==(const MatchGrant&) const = default;
  };

  /// The only program and languages that a holder's takers get of a feed.
  struct Selection {
    /// kEvery for a taker's own, which fills in what that of a feed leaves out.
    std::string feed;
    /// 0 if it is not stated.
    std::uint16_t program = 0;
    std::vector<std::string> audio;

    auto operator<=>(const Selection&) const = default;
    static auto fields(auto& self) { return std::tie(self.feed, self.program, self.audio); }
  };

  struct TrustedClock {
    std::string node;
    std::string region;

    bool operator==(const TrustedClock&) const = default;
    static auto fields(auto& self) { return std::tie(self.node, self.region); }
  };

  /// A host that the plan says should run.
  struct Host {
    std::string name;
    Role role = Role::kEdge;
    std::string region;
    /// An edge's.
    std::string site;
    /// The feeds that a source publishes, or an edge takes while it has the right, in the table's
    /// order.
    std::vector<std::string> feeds;
    /// How long after the deadline an edge's last output leaves.
    Duration lag{};
    /// It is one of a plan's [takers], at one of its hubs.
    bool is_hub_taker = false;

    /// A taker that only an output's URL names has none. Its host's name is none that a key could
    /// bear.
    [[nodiscard]] bool may_have_channel() const {
      return role == Role::kEdge && (is_hub_taker || is_valid_name(name));
    }
    bool operator==(const Host&) const = default;
  };

  struct Match {
    std::string name;
    std::vector<std::string> feeds;
    /// With no end, the match waits for `lockstep end`.
    Period period;
    /// It waits for `lockstep end`, and `period` ends where the next kick-off would end it anyway.
    bool yields = false;

    /// An edge takes up to 4 s to start.
    static constexpr Duration kLead = 5s;

    [[nodiscard]] bool waits_for_end() const { return yields || !period.has_end(); }
    /// What a right to the match lasts for.
    [[nodiscard]] Period right() const { return {period.from - kLead, period.until}; }
    /// What the right to the match before or after it leaves of it.
    [[nodiscard]] Period own_time() const {
      return {period.from, std::max(period.until - kLead, period.from + 1ns)};
    }
    bool operator==(const Match&) const = default;
    static auto fields(auto& self) { return std::tie(self.name, self.feeds, self.period); }
  };

  std::vector<Site> sites;
  std::vector<Grant> grants;
  std::vector<TrustedClock> trusted_clocks;
  /// It was made from a plan of every host, so no other site has several hosts.
  bool is_complete = false;
  /// The plan's. All are empty if the set is run without one.
  std::vector<std::string> feeds;
  /// The feeds that have a `slate` at each of their sources.
  std::vector<std::string> slates;
  std::vector<Host> hosts;
  std::vector<Match> matches;
  /// The stamp of the table with which the hosts last got their parts of the plan.
  UtcTime applied_at{};
  /// The stamp of the last table that `lockstep plan` signed.
  UtcTime planned_at{};
  std::vector<Group> groups;
  std::vector<MatchGrant> match_grants;
  /// What the passes of sealed feeds are made from; see pass_for(). No edge is told it.
  std::optional<SecretSeed> seal;
  /// What each hub taker's passphrase is made from. It is drawn as the taker is added, so nobody
  /// who has left by then can know it. A taker that 0.5.0 added has none, and goes by `seal`.
  std::map<std::string, SecretSeed> taker_secrets;
  /// By site, as the plan words them. Only alarms go by them.
  std::map<std::string, std::string> opening_hours;
  /// By the name of a site or match, what pages call it.
  std::map<std::string, std::string> titles;
  /// By holder. Each is part of all that holder's rights to its feed.
  std::map<std::string, std::vector<Selection>> selections;

  /// What holds while no table has been signed.
  static Rights open_to_all();

  [[nodiscard]] bool is_open_to_all() const;

  void grant(const std::string& feed, const std::string& holder, Period period);
  /// Takes `holder` out of the grants of `feed`, or of all grants. Returns whether it was in any.
  bool withdraw(const std::string& feed, const std::string& holder);
  /// Takes `holder` out of the grants of `match`. Returns whether it was in any.
  bool withdraw_match(const std::string& match, const std::string& holder);

  /// `hosts`, each edge with the site whose rights it has, which `lockstep site` may have changed
  /// since the plan was made.
  [[nodiscard]] std::vector<Host> placed_hosts() const;
  /// A grant reaches a region's edges only if the table lists this among its sites.
  [[nodiscard]] Site region_as_site(const std::string& region) const;
  /// Takes `edge` out of every site, and returns their names. A region is no site here.
  std::vector<std::string> leave_sites(const std::string& edge);

  /// Whether a holder would have the feed by any grant, at any time in the period.
  [[nodiscard]] bool leaves_some_of(const Grant& withdrawn) const;
  /// Null if there is none of that name.
  [[nodiscard]] const Match* find_match(std::string_view name) const;
  /// The edges that a grant to `holder` is for.
  [[nodiscard]] std::vector<std::string> edges_of(const std::string& holder) const;
  /// For each edge that some grant names, by whichever name: those holders, in order.
  [[nodiscard]] std::map<std::string, std::vector<std::string>> holders_by_edge() const;
  [[nodiscard]] Membership membership() const;
  /// A line for each site, group, trusted clock, match and grant.
  [[nodiscard]] std::string listing() const;

  bool operator==(const Rights&) const = default;
};

/// Such as " from 2027-06-14 18:30:00 UTC", or nothing for all time.
std::string period_text(const Period& period);

/// The table as it is consulted for each packet. Its size is that of the table, not the number of
/// edges times their grants.
class RightsIndex {
 public:
  /// By feed.
  using Latencies = std::map<std::string, Duration, std::less<>>;

  /// A match is a span of capture times, so a right to one lasts until its last frame has left
  /// the edge by every output. A timed right has only the frames that are due before it ends.
  explicit RightsIndex(const Rights& rights = Rights::open_to_all(), Latencies latencies = {});
  /// It shares the table with this one.
  [[nodiscard]] RightsIndex with(Latencies latencies) const;
  /// 0 if it is unknown.
  [[nodiscard]] Duration latency_of(std::string_view feed) const;

  /// Without a date, whether it may at any time.
  [[nodiscard]] bool allows(NodeId edge, std::string_view feed, std::optional<UtcTime> date) const;
  /// Whether it may give out the frame that was captured then.
  [[nodiscard]] bool covers(NodeId edge, std::string_view feed, UtcTime captured) const;
  /// Whether it may at some time in `period`. kEvery stands for any feed.
  [[nodiscard]] bool allows_some(NodeId edge, std::string_view feed, Period period = {}) const;
  /// Whether one right lasts all through `period`. kEvery stands for every feed.
  [[nodiscard]] bool allows_all(NodeId edge, std::string_view feed, Period period) const;
  /// Whether the answer to allows() needs a date.
  [[nodiscard]] bool depends_on_date(NodeId edge, std::string_view feed) const;
  /// The feeds that the edge's rights name for only some time.
  [[nodiscard]] std::set<std::string> timed_feeds(NodeId edge) const;
  /// The capture times of the feed that the edge has a right to, in order and apart.
  [[nodiscard]] std::vector<Period> periods(NodeId edge, std::string_view feed) const;
  /// The times of its grants of the feed itself, and not of matches on it.
  [[nodiscard]] std::vector<Period> grants_of_feed(NodeId edge, std::string_view feed) const;
  /// Whether it is granted that match by name.
  [[nodiscard]] bool has_match(NodeId edge, const std::string& match) const;
  /// Edges with the same digest, in this index or another, are granted the same feeds and matches.
  [[nodiscard]] Digest digest_of_grants(NodeId edge) const;

 private:
  struct Table;

  bool has_any(NodeId edge, std::string_view feed, bool with_tail, const auto& suits) const;

  std::shared_ptr<const Table> table_;
  Latencies latencies_;
};

}  // namespace lockstep
