// What a node knows of one feed's cluster: a source, of every node; any other, of itself.
//
// Reports come every two seconds and may be lost, so a node is called silent only after it has been
// asked and has not answered. The asking starts when its report is overdue, or sooner when its
// parent, which hears from it many times a second, says that it has gone quiet. A parent's word
// alone changes nothing that is shown, and nor does a report that was held up on its way, as in a
// frozen relay's socket. Everything that a node says is kept under its own name, and within a bound
// of its own.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>

#include "core/base/rate_limit.h"
#include "core/telemetry/cluster_snapshot.h"
#include "core/telemetry/messages.h"
#include "core/telemetry/site_tally.h"

namespace lockstep {

inline constexpr size_t kMaxViewedNodes = 10'000;
/// Without a word from its parent, a node that has answered nothing for this long is silent.
inline constexpr Duration kSilentAfter = 6s;

class ClusterView {
 public:
  /// Says whether the operator has revoked a node or withdrawn its right.
  using Exclusion = std::function<std::optional<Standing>(LocalTime, const NodeSummary&)>;

  /// Call it whenever the date is known.
  void set_dating(Dating dating);
  /// Returns the report's entries that are new. `date` labels those that have none.
  std::vector<NodeEntry> accept(LocalTime now, UtcTime date, NodeReport report);
  /// For the entries that have arrived from a boot that accept() has seen.
  [[nodiscard]] std::optional<Receipt> receipt(NodeId node, std::uint32_t boot) const;
  void suspect(LocalTime now, const QuietChildren& quiet);
  /// A leader has no parent to miss it, so losing the lead is the first sign of its death.
  void suspect_former_leader(LocalTime now, NodeId source);
  /// Notes which nodes have fallen silent, and returns requests to those that are overdue. `self`
  /// is the node that asks.
  std::vector<Receipt> chase(LocalTime now, UtcTime date, NodeId self, const Exclusion& exclusion);
  /// For the record: the nodes that chase() has found excluded or readmitted since the last call.
  std::vector<Entry> take_exclusions() { return std::exchange(exclusions_, {}); }

  [[nodiscard]] ClusterSnapshot snapshot(LocalTime now) const;

 private:
  /// One start of a node's process.
  struct Boot {
    std::uint32_t id = 0;
    std::uint32_t sequence = 0;
    std::uint64_t next_entry = 0;
    LocalTime first_heard_at{};
  };
  /// Frames missed in each ten seconds of the last minute, the newest first.
  using RecentMisses = std::array<std::uint64_t, 6>;
  struct Suspicion {
    LocalTime since;
    std::optional<LocalTime> first_asked_at;
  };
  /// A new leader brings its own date, however wrong, while entries on the old one are still on
  /// their way. So any date will do, but one node cannot fill the record's folder with days.
  class FarDays {
   public:
    /// Whether an entry may bear `time` while the feed's date is `date`.
    bool admit(LocalTime now, UtcTime date, UtcTime time);

   private:
    static constexpr int kAtOnce = 16;
    std::vector<std::int64_t> days_;
    RateLimit new_days_{1h, kAtOnce};
  };
  struct Known {
    std::shared_ptr<const NodeSummary> summary;
    Standing standing = Standing::kAnswering;
    /// At some time during `boot`.
    bool was_excluded = false;
    Boot boot;
    std::optional<Boot> earlier_boot;
    LocalTime key_shared_until = kLongAgo;
    LocalTime heard_at{};
    LocalTime ask_at{};
    LocalTime silenced_at = kLongAgo;
    std::optional<Suspicion> suspicion;
    UtcTime complete_until{};
    /// Its site has a gap that this host has yet to account for.
    bool owes_entries = false;
    RecentMisses missed{};
    History history;
    /// Several times what the worst flood of gaps needs. The node repeats what is refused.
    RateLimit entries{20ms, 8192};
    FarDays far_days;

    /// A request for a report, if one is due.
    std::optional<Receipt> ask(LocalTime now);
  };
  struct Site {
    std::set<NodeId> hosts;
    SiteTally tally;
    RecentMisses missed{};
    History history;
    UtcTime newest_gap{};
    UtcTime settled_until{};
    RateLimit settlings{100ms, 8};
    bool has_delivered = false;
  };

  [[nodiscard]] bool is_stale(LocalTime now, UtcTime date, const Known& known,
                              const NodeReport& report) const;
  Boot& boot_of(LocalTime now, UtcTime date, Known& known, std::uint32_t boot);
  void take_summary(LocalTime now, UtcTime date, Known& known, NodeSummary summary);
  void take_entry(UtcTime date, Known& known, std::uint32_t boot, Entry entry);
  void set_standing(UtcTime date, Known& known, Standing standing);
  void expect_again(LocalTime now, UtcTime date, Known& known);
  void mark(Known& known, UtcTime date, std::string_view kind, Severity severity);
  void leave_site(const NodeSummary& summary);
  void review_site(LocalTime now, UtcTime date, const std::string& name);
  void suspect_below(LocalTime now, std::set<std::string> parents);
  [[nodiscard]] std::optional<Duration> silent_for(LocalTime now, const Known& known,
                                                   NodeId self) const;
  [[nodiscard]] Duration round_trip_from_leader(NodeId node) const;
  [[nodiscard]] size_t history_limit() const;
  void age(LocalTime now);

  Dating dating_;
  /// The first of this timeline. Sites' counts go by it, so that no step of the date upsets them.
  Dating steady_;
  std::map<NodeId, Known> nodes_;
  std::map<std::string, Site> sites_;
  std::vector<Entry> exclusions_;
  LocalTime aged_at_ = kLongAgo;
  LocalTime chased_at_ = kNever;
};

}  // namespace lockstep
