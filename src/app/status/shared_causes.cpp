#include "app/status/shared_causes.h"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "app/status/timeline.h"
#include "core/base/taker_name.h"

namespace lockstep {
namespace {

/// As in FrameTally.
constexpr Duration kRecent = 1min;
// A death costs the frames that were on their way, and those of the seconds that sites need to
// move.
constexpr Duration kBeforeSilence = 4s;
constexpr Duration kAfterSilence = 5s;

bool is_down(const NodeView& node) {
  return is_unheard(node.standing) || node.standing == Standing::kStopped ||
         (node.answers() && node.summary->state == NodeState::kStalled);
}

class CauseFinder {
 public:
  CauseFinder(const Snapshot& snapshot, UtcTime date) : snapshot_(snapshot), date_(date) {
    for (const NodeView& node : snapshot.cluster.nodes) {
      nodes_.emplace(node.summary->name, &node);
      if (node.summary->role != Role::kEdge) note_silences(node);
      for (const auto& episode : *node.history.episodes()) {
        if (node.answers() && !episode->entry.moved_to.empty())
          escaped_.insert(episode->entry.subject);
      }
    }
    for (const Incident& incident : cuts_of(snapshot.cluster)) note_cut(incident);
  }

  /// Empty if the node works, or has failed by itself.
  [[nodiscard]] std::string of_node(const NodeView& node) const {
    const NodeView* first = &node;
    // What dead nodes last said may form a loop.
    for (int tier = 0; tier < 8; ++tier) {
      if (const auto cut = cut_off_.find(first->summary->name); cut != cut_off_.end())
        return cut->second;
      const NodeView* supplier = supplier_of(*first);
      if (supplier == nullptr || !is_down(*supplier) || !could_follow(*first, *supplier))
        return first == &node ? "" : first->summary->name;
      first = supplier;
    }
    return {};
  }

  /// A site with one hub left is on its own, so a cause holds only while it accounts for every
  /// host.
  [[nodiscard]] std::string of_site(const SiteView& site) const {
    std::string cause;
    for (const size_t host : site.hosts) {
      const NodeView& node = snapshot_.cluster.nodes[host];
      if (!is_expected_to_play(node.standing)) continue;
      cause = of_node(node);
      if (cause.empty()) return node.delivers() ? of_losses(site.tally) : of_darkness(site);
    }
    return cause;
  }

 private:
  struct Silence {
    Span costly;
    const std::string* server;
  };

  void note_silences(const NodeView& server) {
    for (const auto& episode : *server.history.episodes()) {
      const UtcTime from = episode->entry.from;
      if (episode->entry.kind == kSilentEpisode && from + kAfterSilence + kRecent > date_)
        silences_.push_back({{from - kBeforeSilence, from + kAfterSilence}, &server.summary->name});
    }
  }

  void note_cut(const Incident& incident) {
    if (incident.first_end(date_) + kAfterSilence < date_) return;
    for (const Incident::Member& member : incident.members)
      cut_off_.emplace(*member.name, "the region " + incident.cut->region);
  }

  [[nodiscard]] const NodeView* supplier_of(const NodeView& node) const {
    const NodeSummary& own = *node.summary;
    if (!is_taker(own.name) && (!own.parent || own.role == Role::kSource)) return nullptr;
    const auto found = nodes_.find(is_taker(own.name) ? carrier_of(own.name) : own.parent->name);
    return found != nodes_.end() ? found->second : nullptr;
  }

  /// A host that had fallen silent well before its supplier has a fault of its own.
  /// So has one that stays down while its supplier's other children have found another.
  [[nodiscard]] bool could_follow(const NodeView& node, const NodeView& supplier) const {
    if (is_taker(node.summary->name)) return true;
    if (supplier.last_heard_ago > kRecent && escaped_.contains(supplier.summary->name))
      return false;
    return is_down(node) && node.standing != Standing::kStopped &&
           node.standing != Standing::kAbsent &&
           node.last_heard_ago < supplier.last_heard_ago + kAfterSilence;
  }

  /// A taker may list two hubs and call only one. That one's death counts if the site went dark
  /// then.
  [[nodiscard]] std::string of_darkness(const SiteView& site) const {
    const auto& losses = *site.tally.losses.episodes();
    const auto dark = std::ranges::find_if(
        losses, [](const auto& loss) { return loss->ongoing && loss->entry.kind == kDarkEpisode; });
    for (const size_t host : site.hosts) {
      std::string cause = of_node(snapshot_.cluster.nodes[host]);
      const auto failed = nodes_.find(cause);
      if (dark == losses.end() || failed == nodes_.end() || failed->second->answers()) continue;
      const UtcTime died = date_ - failed->second->last_heard_ago;
      if (std::chrono::abs((*dark)->entry.from - died) <= kAfterSilence) return cause;
    }
    return {};
  }

  /// Empty unless one cause accounts for all that the site has lately lost.
  [[nodiscard]] std::string of_losses(const FrameTally& tally) const {
    // No server's death takes a site's own host down.
    if (tally.recently_missed == 0 || tally.recently_unrecorded > 0) return {};
    if (tally.recently_missed == tally.all_recently_lost_upstream())
      return "the input of " + snapshot_.own.feed;
    const auto accounts_for_all = [&](const Silence& silence) {
      return std::ranges::all_of(*tally.losses.episodes(), [&](const auto& loss) {
        const Entry& entry = loss->entry;
        return (!loss->ongoing && entry.to + kRecent < date_) ||
               (entry.from >= silence.costly.from && entry.from <= silence.costly.to);
      });
    };
    const auto found = std::ranges::find_if(silences_, accounts_for_all);
    return found != silences_.end() ? *found->server : "";
  }

  const Snapshot& snapshot_;
  UtcTime date_;
  std::unordered_map<std::string_view, const NodeView*> nodes_;
  /// By node, its region.
  std::unordered_map<std::string_view, std::string> cut_off_;
  std::vector<Silence> silences_;
  /// The servers that some node which still answers has moved away from.
  std::unordered_set<std::string_view> escaped_;
};

}  // namespace

std::map<std::string, std::string> shared_causes(const Snapshot& snapshot) {
  std::map<std::string, std::string> causes;
  // A source that is cut off hears nobody, and that says nothing about them.
  if (!snapshot.own.date || snapshot.own.state == NodeState::kStalled) return causes;
  const CauseFinder finder(snapshot, *snapshot.own.date);
  for (const NodeView& node : snapshot.cluster.nodes) {
    if (std::string cause = finder.of_node(node); !cause.empty())
      causes[node.summary->name] = std::move(cause);
  }
  for (const SiteView& site : snapshot.cluster.sites) {
    // One of a site's hosts may bear the site's name.
    causes.erase(site.name);
    if (std::string cause = finder.of_site(site); !cause.empty())
      causes[site.name] = std::move(cause);
  }
  return causes;
}

}  // namespace lockstep
