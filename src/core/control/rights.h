#pragma once

// Which sites may have which feeds, and when.
//
// The rights are one table, signed whole by the admitting key and replaced whole. So what is left
// out of a new table is withdrawn, no source's revocation can lift a restriction, and a relay with
// an empty disk needs a few packets to catch up. It travels as control records, a page in each.

#include <map>
#include <set>
#include <span>
#include <unordered_map>

#include "core/base/membership.h"
#include "core/control/every.h"
#include "core/crypto/record.h"

namespace lockstep {

/// From `from` until just before `until`, by the date that the feed's source signs.
struct Period {
  UtcTime from{};
  /// The last date that a message can hold, in 2067.
  UtcTime until{Duration::max() / 3};

  [[nodiscard]] bool contains(UtcTime date) const { return from <= date && date < until; }
  [[nodiscard]] bool overlaps(const Period& other) const {
    return from < other.until && other.from < until;
  }
  auto operator<=>(const Period&) const = default;
  static auto fields(auto& self) { return std::tie(self.from, self.until); }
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
  struct Grant {
    std::string feed;
    /// Names of sites or edges.
    std::vector<std::string> holders;
    Period period;

    /// Takes out a holder as a command spells it, and returns how many it found.
    size_t take_out(std::string_view holder);
    [[nodiscard]] bool names(std::string_view holder) const;

    bool operator==(const Grant&) const = default;
    static auto fields(auto& self) { return std::tie(self.feed, self.holders, self.period); }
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
    /// Those that a source publishes, or an edge takes while it has the right, in the table's
    /// order.
    std::vector<std::string> feeds;
    /// How long after the deadline an edge's last output leaves.
    Duration lag{};

    bool operator==(const Host&) const = default;
  };

  /// The key that the plan gives a source or relay.
  struct ServerKey {
    std::string host;
    UtcTime issued{};

    bool operator==(const ServerKey&) const = default;
    static auto fields(auto& self) { return std::tie(self.host, self.issued); }
  };

  struct Match {
    std::string name;
    std::vector<std::string> feeds;
    Period period;

    /// An edge takes up to 4 s to start.
    static constexpr Duration kLead = 5s;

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
  std::vector<Host> hosts;
  std::vector<Match> matches;
  /// The version of the table with which the hosts last got their parts of the plan.
  UtcTime applied_at{};
  /// That of the last table that `lockstep plan` signed.
  UtcTime planned_at{};
  /// Earlier releases noted none.
  std::vector<ServerKey> server_keys;

  /// What becomes of earlier tables that a new one was not made from; see signed_rights.h.
  enum class Others : std::uint8_t {
    kMerged,
    /// Merged too, unless the further record after the pages is issued.
    kMayBeOverruled,
    kOverruled,
  };

  /// What a command names. Its table alone does not show that: a grant may be there already, and a
  /// withdrawal covers more than it found to take out.
  struct Named {
    std::vector<Grant> granted;
    /// Each is for all of its period, and kEvery for any feed.
    std::vector<Grant> withdrawn;
    /// Each with all of its hosts, and all trusted clocks of their regions.
    std::vector<Site> sites;
    std::vector<TrustedClock> trusted_clocks;
  };

  /// What holds while no table has been signed.
  static Rights open_to_all();
  /// What the whole tables in `records` say together. It checks no signature.
  static std::optional<Rights> from_pages(std::span<const ControlRecord> records);
  /// How many pages the table has, of which this is one.
  static size_t page_count(const ControlRecord& page);
  /// It replaces every table of a lower `version`. Throws std::runtime_error if it is too large.
  [[nodiscard]] std::vector<ControlRecord> sign(const Signer& signer, UtcTime version) const;
  /// A version that is later than those in `previous`, which may be empty.
  static UtcTime version_after(std::span<const ControlRecord> previous, UtcTime now);
  /// Signs it as the successor of the tables in `previous`, which may be empty.
  [[nodiscard]] std::vector<ControlRecord> sign_after(std::span<const ControlRecord> previous,
                                                      const Signer& signer, UtcTime now,
                                                      Others others = Others::kMerged,
                                                      const Named& named = {}) const;

  void grant(const std::string& feed, const std::string& holder, Period period);
  /// Takes `holder` out of the grants of `feed`, or of all grants. Returns whether it was in any.
  bool withdraw(const std::string& feed, const std::string& holder);
  /// Drops what is left of grants to everyone that have ended, and grants that have no holder.
  void tidy_grants();

  /// Takes `edge` out of every site, and returns their names. A region is no site here.
  std::vector<std::string> leave_sites(const std::string& edge);

  /// Whether a holder would have the feed by any grant, at any time in the period.
  [[nodiscard]] bool leaves_some_of(const Grant& withdrawn) const;
  [[nodiscard]] bool is_for_a_match(const Grant& grant) const;
  /// Null if there is none of that name.
  [[nodiscard]] const Match* find_match(std::string_view name) const;
  /// The edges that a grant to `holder` is for.
  [[nodiscard]] std::vector<std::string> edges_of(const std::string& holder) const;
  /// When the key that the plan gives that server was issued, or else the latest that it can be.
  [[nodiscard]] UtcTime key_date_of(std::string_view server) const;
  void note_server_keys(std::span<const Certificate> admitted);
  [[nodiscard]] Membership membership() const;
  /// A line for each site, trusted clock, match and grant.
  [[nodiscard]] std::string listing() const;

  bool operator==(const Rights&) const = default;
};

/// Such as " from 2027-06-14 18:30:00 UTC", or nothing for all time.
std::string period_text(const Period& period);

/// The table as it is consulted for each packet.
class RightsIndex {
 public:
  /// By feed.
  using Latencies = std::map<std::string, Duration, std::less<>>;

  /// A match is a span of capture times, so a right to one lasts until its last frame has left
  /// the edge by every output.
  explicit RightsIndex(const Rights& rights = Rights::open_to_all(),
                       const Latencies& latencies = {});

  /// Without a date, whether it may at any time.
  [[nodiscard]] bool allows(NodeId edge, std::string_view feed, std::optional<UtcTime> date) const;
  /// Whether it may at some time in `period`. kEvery stands for any feed.
  [[nodiscard]] bool allows_some(NodeId edge, std::string_view feed, Period period = {}) const;
  /// Whether one right lasts all through `period`. kEvery stands for every feed.
  [[nodiscard]] bool allows_all(NodeId edge, std::string_view feed, Period period) const;
  /// Whether the answer to allows() needs a date.
  [[nodiscard]] bool depends_on_date(NodeId edge, std::string_view feed) const;
  /// Those that its rights name for only some time.
  [[nodiscard]] std::set<std::string> timed_feeds(NodeId edge) const;

 private:
  struct Right {
    std::string feed;
    Period period;
    /// Of a right for all edges: the hashes of those that it is not for.
    std::vector<std::uint32_t> left_out;

    [[nodiscard]] bool is_for(NodeId edge) const;
  };

  void add(const std::string& edge, Right right, Duration longer_by);
  [[nodiscard]] bool has_any(NodeId edge, std::optional<std::string_view> feed, auto suits) const;

  std::vector<Right> of_all_;
  std::unordered_map<NodeId, std::vector<Right>> by_edge_;
};

}  // namespace lockstep
