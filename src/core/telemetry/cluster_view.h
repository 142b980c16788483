// What a node knows of one feed's cluster: a source, of every node; any other, of itself.
//
// Reports come every few seconds and may be lost, so the leader calls a node silent only after it
// has asked and had no answer, and the other sources take its word. The asking starts when a report
// is overdue, or sooner when the node's parent, which hears from it many times a second, says that
// it has gone quiet. A parent's word alone changes nothing that is shown, and nor does a report
// that was held up on its way, as in a frozen relay's socket. Everything that a node says is kept
// under its own name, and within a bound of its own.
#pragma once

#include "core/base/rate_limit.h"
#include "core/telemetry/catch_up.h"
#include "core/telemetry/cluster_snapshot.h"
#include "core/telemetry/entry_numbers.h"
#include "core/telemetry/messages.h"

namespace lockstep {

/// As many as can have a route to the leader. A node past this would be in no source's record.
inline constexpr size_t kMaxViewedNodes = 20'000;

/// A relay that a source has a link to, whether or not it has the feed.
struct LinkedRelay {
  std::string region;
  LocalTime last_heard = kLongAgo;
};
using LinkedRelays = std::map<std::string, LinkedRelay>;

/// Whether there is a plan, and it gives the feed no source.
bool is_out_of_plan(const Rights* plan, const std::string& feed);

/// Whether it has a role, and names that a key could bear.
bool is_valid(const NodeSummary& node);
/// Whether no sum can overflow by it, it fits in a page of the log, and its node may say it.
bool is_fit_to_keep(const NodeEntry& named);

class ClusterView {
 public:
  /// What a turn's reports and the passing time have brought about.
  struct Findings {
    /// To nodes that are overdue, each by way of its carrier.
    std::vector<std::pair<NodeId, Receipt>> requests;
    /// For the other sources.
    std::vector<Silence> silences;
    /// For the record: what the decisions in force say, in this source's name.
    std::vector<Entry> decided;
    /// For the record: the growing entries of nodes that did not get to end them.
    std::vector<NodeEntry> last_words;
  };

  /// All calls until end_turn() are taken to be made at this moment.
  void begin_turn(Viewpoint viewpoint);
  /// Takes all but the entries. Returns the node's summary, or null if it has no place in the view.
  const NodeSummary* take_report(const NodeReport& report);
  /// Call it once every entry that the node had made by this report has been taken.
  void note_complete(const NodeReport& report);
  /// For an edge that tells its entries after it has closed the feed. Returns the site that they
  /// count for, unless it is revoked or there is no room.
  std::optional<std::string> admit_late(NodeSummary edge);
  /// Whether a node that take_report() has seen may tell one more entry now.
  bool has_room_for_entry(NodeId node) { return nodes_.at(node).entries.allow(here_.now); }
  /// Takes each entry once, and dates one that has no date. Returns whether it is fit to be kept.
  bool take_entry(NodeEntry& named);
  /// Takes in the keys that `stored` shows edges to have had, and the edges that no plan lists.
  void recall(const std::vector<NodeEntry>& stored);
  void suspect(NodeId witness, const std::vector<NodeId>& quiet);
  /// A server has a link to the holder of this key, which is genuine and expires soon.
  void note_key(const Certificate& key);
  /// At another source: any message of the leader's shows that it is there.
  void hear_leader();
  void take_silence(const Silence& silence);
  void watch_spare_relays(LinkedRelays relays);
  Findings end_turn();

  /// That nodes are to keep, so that the host's feeds together get no more reports than it can
  /// spare the time for.
  [[nodiscard]] std::uint8_t report_period_s() const;
  [[nodiscard]] const Viewpoint& viewpoint() const { return here_; }
  [[nodiscard]] size_t size() const { return nodes_.size(); }
  ClusterSnapshot snapshot();

 private:
  static constexpr int kMostFarDays = 16;

  /// One start of a node's process.
  struct Boot {
    std::uint32_t id = 0;
    std::uint32_t sequence = 0;
    LocalTime first_heard_at{};
  };
  struct Suspicion {
    LocalTime since;
    std::optional<LocalTime> first_asked_at;
  };
  /// As in a kTermsEntry. An edge that is revoked or has left has no site.
  struct Terms {
    std::string site;
    UtcTime key{};
    std::vector<Span> periods;

    bool operator==(const Terms&) const = default;
  };
  struct Known {
    /// Time alone changes nothing about it before then. Any news of it ends that.
    LocalTime settled_until = kLongAgo;
    std::shared_ptr<const NodeSummary> summary;
    Standing standing = Standing::kAnswering;
    /// Otherwise the summary holds only what others say of it.
    bool was_heard = false;
    bool is_planned = false;
    std::string planned_site;
    /// The stamp of the last plan that left its key alone.
    std::optional<UtcTime> kept_key_under;
    /// An earlier plan had it, and this one has not.
    bool is_retired = false;
    /// At some time during `boot`.
    bool was_excluded = false;
    /// It is a relay without the feed, and only its link says that it is silent.
    bool is_silent_spare = false;
    Boot boot;
    std::optional<Boot> earlier_boot;
    LocalTime key_shared_until = kLongAgo;
    LocalTime heard_at{};
    Duration period = kReportPeriod;
    LocalTime ask_at{};
    LocalTime silenced_at = kLongAgo;
    UtcTime silent_since{};
    std::optional<Suspicion> suspicion;
    /// Its entries account for all before this. None if this boot has yet to play.
    std::optional<FeedTime> told_until;
    /// It plays, but vouches for no time yet, as its last process's entries are still to come.
    bool owes_earlier_entries = false;
    std::optional<Entry> growing;
    // As its last report had the feed: waiting for the channel, or taken by name in this right.
    bool stands_by = false;
    bool has_by_name = false;
    /// Its site has a gap that this host has yet to account for.
    bool owes_entries = false;
    /// What this source last put on record.
    std::optional<Terms> terms;
    /// Since when its terms rest on the guess that it has a newer key than the revoked one.
    std::optional<FeedTime> key_guessed_at;
    History history;
    /// Several times what the worst flood of gaps needs. The node repeats what is refused.
    RateLimit entries{20ms, 8192};
    std::vector<std::int64_t> far_days;
    RateLimit new_far_days{1h, kMostFarDays};

    [[nodiscard]] Duration overdue_after() const { return period + period / 10 + 300ms; }
    [[nodiscard]] bool has_left() const {
      return is_retired ? standing != Standing::kAnswering
                        : !is_planned && standing == Standing::kLeft;
    }
    /// A request for a report, if one is due.
    std::optional<Receipt> ask(LocalTime now);
  };
  struct Site {
    std::set<NodeId> hosts;
    FeedTime newest_gap{};
    bool has_delivered = false;
  };

  Known* find(NodeId id);
  /// Adds a node that has not been heard from. Null if there is no room.
  Known* find_or_add(const NodeSummary& hearsay);
  /// From terms, which may know of a newer key than this source has heard the edge use.
  void learn_key(const std::string& edge, UtcTime issued);
  /// Puts an edge in the site that it may be of.
  NodeSummary placed(NodeSummary node);
  void take_lead(std::optional<NodeId> former);
  void follow_plan();
  [[nodiscard]] bool is_stale(const Known& known, const NodeReport& report) const;
  /// Whether it is an edge or a taker that the operator has taken out, which is not shown.
  [[nodiscard]] bool is_removed(const Known& known) const;
  Boot& boot_of(Known& known, std::uint32_t boot);
  void set_summary(Known& known, NodeSummary summary);
  /// As a sign of life.
  void take_summary(Known& known, NodeSummary summary);
  bool may_bear(Known& known, UtcTime date) const;
  void note_frames(Known& known, const NodeEntry& named);
  void keep_last_words(Known& known);
  void set_standing(UtcTime date, Known& known, Standing standing);
  void fall_silent(Known& known, UtcTime since, bool was_heard);
  void review(Known& known, bool repeats_terms, bool tells_all);
  void review_standing(Known& known);
  [[nodiscard]] LocalTime end_of_rest(const Known& known) const;
  Entry& record(std::string_view kind);
  void record_terms(Known& known, bool even_if_repeated);
  void tell_silence(const Known& known, bool even_if_old);
  void catch_up();
  void follow_matches();
  void count_match_so_far(const std::vector<NodeEntry>& stored);
  void tell_if_dropped();
  void mark(Known& known, UtcTime date, std::string_view kind);
  void leave_site(const NodeSummary& summary);
  void review_site(UtcTime date, const std::string& name);
  /// Whether the site has taken the feed by name, and now has it only where it stands by.
  [[nodiscard]] bool is_only_standing_by(const std::string& site) const;
  std::optional<Duration> silent_for(const Known& known);
  Duration round_trip_from_leader(const Known* node);
  [[nodiscard]] size_t history_limit() const;

  Viewpoint here_{.now = kNever};
  std::shared_ptr<const Rights> followed_plan_;
  LocalTime plan_came_at_ = kLongAgo;
  std::map<NodeId, Known> nodes_;
  std::map<std::string, Site> sites_;
  /// By name: when the key expires, and when that was last told.
  std::map<std::string, std::pair<UtcTime, LocalTime>> expiring_;
  /// When this process started, or last ran again after a freeze.
  LocalTime thawed_at_ = kLongAgo;
  /// Since the last turn.
  bool has_new_rights_ = false;
  /// Something has changed since the last turn that bears on every node.
  bool reviews_all_ = false;
  /// That of the terms on record.
  Dating terms_dating_;
  LiveAccount account_;
  /// The entries in it. One that is recalled from the disk may also be sent again.
  EntryNumbers counted_;
  decltype(ClusterSnapshot::match) match_;
  /// As this source has put them on record since it took the lead.
  MatchLog matches_;
  CatchUp catch_up_;
  Findings findings_;
  bool has_started_ = false;
  /// When the leader next says again who is owed the feed, and who is silent.
  LocalTime repeat_terms_at_ = kLongAgo;
  RateLimit all_silences_{kReportPeriod};
};

}  // namespace lockstep
