#include "app/ops/assessment.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "app/ops/wording.h"
#include "core/base/utc_text.h"

namespace lockstep {
namespace {

using enum Severity;

/// More than this in a minute at 60 fps is under 99.9%.
constexpr std::uint64_t kTolerableMisses = 3;
constexpr Duration kKeyNotice = 14 * 24h;
constexpr Duration kFrozenAfter = 1s;

/// Something wrong at one node or site. Those with the same `of_many` share an alarm.
struct Finding {
  Severity severity;
  /// Follows the node's name.
  std::string of_one;
  /// Follows "12 edges".
  std::string of_many = of_one;
};

std::optional<Finding> judge_standing(const NodeView& node) {
  switch (node.standing) {
    case Standing::kAnswering:
      return std::nullopt;
    case Standing::kSilent:
      return Finding{kError, " is not answering: dead, or cut off",
                     " are not answering: dead, or cut off"};
    case Standing::kStopped:
      return Finding{node.summary->role == Role::kEdge ? kWarning : kInfo, " was shut down",
                     " were shut down"};
    case Standing::kLeft:
      return Finding{kInfo, " no longer takes this feed", " no longer take this feed"};
    case Standing::kRevoked:
      return Finding{kInfo, " is revoked", " are revoked"};
    case Standing::kNoRight:
      return Finding{kInfo, " has no right to this feed", " have no right to this feed"};
  }
  return std::nullopt;
}

std::optional<Finding> judge_state(const NodeSummary& summary) {
  if (summary.state == NodeState::kLive && summary.delivers_nothing) {
    return Finding{kError, " delivers nothing: no output takes its frames",
                   " deliver nothing: no output takes their frames"};
  }
  switch (summary.state) {
    case NodeState::kStalled:
      return Finding{kError, " is stalled: the feed is not reaching it",
                     " are stalled: the feed is not reaching them"};
    case NodeState::kNoInput:
      if (summary.role != Role::kSource) return std::nullopt;
      return Finding{kError, " has no input: check the encoder",
                     " have no input: check the encoder"};
    case NodeState::kStarting:
      return Finding{kInfo, " is starting", " are starting"};
    case NodeState::kDraining:
      return Finding{kInfo, " is draining", " are draining"};
    default:
      return std::nullopt;
  }
}

void judge_live_edge(const NodeSummary& edge, Duration latency, std::vector<Finding>& findings) {
  if (edge.lowest_latency > latency) {
    findings.push_back(
        {kWarning, " needs more latency than is set", " need more latency than is set"});
  }
  if (edge.clock.estimated_error > kClockErrorLimit) {
    findings.push_back({kWarning, fmt::format(" may be out of step: clock error is above {} ms",
                                              kClockErrorLimit / 1ms)});
  }
  if (edge.clock.holdover) {
    findings.push_back({kWarning, " is coasting on an old clock solution",
                        " are coasting on an old clock solution"});
  }
}

Finding missed_frames(std::uint64_t frames) {
  const bool few = frames <= kTolerableMisses;
  return {few ? kWarning : kError, fmt::format(" has just missed {}", counted(frames, "frame")),
          few ? " have each just missed a few frames" : " have just missed frames"};
}

std::vector<Finding> judge(const NodeView& node, const NodeStatus& own) {
  // All that such a node last said is out of date.
  if (auto finding = judge_standing(node)) return {std::move(*finding)};
  const NodeSummary& summary = *node.summary;
  std::vector<Finding> findings;
  if (node.key_shared) {
    findings.push_back({kError, " is running on two hosts at once: give each its own key",
                        " are each running on two hosts at once: give each host its own key"});
  }
  if (auto finding = judge_state(summary)) findings.push_back(std::move(*finding));
  // The rest would say the same again.
  if (summary.role == Role::kSource && summary.state == NodeState::kNoInput) return findings;

  if (node.recently_missed > 0) findings.push_back(missed_frames(node.recently_missed));
  if (own.date && summary.key_expires < *own.date + kKeyNotice) {
    findings.push_back({kWarning,
                        " has a key that expires on " + utc_text(summary.key_expires).substr(0, 10),
                        " have keys that expire within two weeks"});
  }
  if (summary.role == Role::kEdge && summary.state == NodeState::kLive) {
    judge_live_edge(summary, own.latency, findings);
  }
  for (const std::string& trouble : summary.troubles)
    findings.push_back({kWarning, ": " + trouble});
  return findings;
}

/// Starting is no fault in a host, but its site's viewers see it if they had a picture before.
bool is_starting_again(const SiteView& site, const ClusterSnapshot& cluster) {
  return site.history.is_ongoing(kDarkEpisode) && std::ranges::any_of(site.hosts, [&](size_t host) {
           const NodeView& node = cluster.nodes[host];
           return node.answers() && node.summary->state == NodeState::kStarting;
         });
}

/// Mostly for a site of several hosts, since a lone host's alarms are its site's.
std::vector<Finding> judge(const SiteView& site, HostCount hosts) {
  std::vector<Finding> findings;
  if (hosts.delivering == 0) {
    findings.push_back({kError, " is dark: none of its hosts delivers",
                        " are dark: none of their hosts delivers"});
  } else if (hosts.on_one_host()) {
    findings.push_back({kWarning, " is down to one host", " are each down to one host"});
  }
  if (site.recently_missed > 0) findings.push_back(missed_frames(site.recently_missed));
  return findings;
}

/// Gathers like findings into one alarm.
class Alarms {
 public:
  void add(const NodeSummary& node, const Finding& finding) {
    Alarm& alarm = groups_[{finding.severity, rank_of(node.role), finding.of_many}];
    alarm.nodes.push_back(node.name);
    word(alarm, finding, alarm.nodes, to_string(node.role));
  }

  void add(const SiteView& site, const ClusterSnapshot& cluster, const Finding& finding) {
    Alarm& alarm = groups_[{finding.severity, kSiteRank, finding.of_many}];
    alarm.sites.push_back(site.name);
    for (const size_t host : site.hosts) alarm.nodes.push_back(cluster.nodes[host].summary->name);
    word(alarm, finding, alarm.sites, "site");
  }

  std::vector<Alarm> worst_first() {
    std::vector<Alarm> alarms;
    for (auto& [key, alarm] : groups_) {
      std::ranges::sort(alarm.nodes);
      alarms.push_back(std::move(alarm));
    }
    std::ranges::stable_sort(alarms, std::greater{}, &Alarm::severity);
    return alarms;
  }

 private:
  // Causes come before effects: sources, relays, sites and then their hosts.
  static constexpr int kSiteRank = 2;
  static int rank_of(Role role) { return role == Role::kEdge ? 3 : static_cast<int>(role); }

  static void word(Alarm& alarm, const Finding& finding, const std::vector<std::string>& names,
                   std::string_view noun) {
    alarm.severity = finding.severity;
    alarm.text = names.size() == 1 ? names.front() + finding.of_one
                                   : counted(names.size(), noun) + finding.of_many;
  }

  std::map<std::tuple<Severity, int, std::string>, Alarm> groups_;
};

/// Such a source hears nobody, and that says nothing about them.
bool is_cut_off_source(const NodeStatus& own) {
  return own.role == Role::kSource && own.state == NodeState::kStalled;
}

std::vector<Alarm> gather_alarms(const Snapshot& snapshot) {
  const bool is_on_air = has_input(snapshot);
  const ClusterSnapshot& cluster = snapshot.cluster;
  const bool is_cut_off = is_cut_off_source(snapshot.own);
  Alarms alarms;
  std::vector<bool> is_covered(cluster.nodes.size());
  for (const SiteView& site : cluster.sites) {
    const HostCount hosts = count_hosts(site, cluster);
    if (!is_on_air || is_cut_off || (hosts.expected < 2 && !is_starting_again(site, cluster)))
      continue;
    for (const Finding& finding : judge(site, hosts)) alarms.add(site, cluster, finding);
    for (const size_t host : site.hosts) is_covered[host] = hosts.delivering > 0;
  }
  for (size_t index = 0; index < cluster.nodes.size(); ++index) {
    const NodeView& node = cluster.nodes[index];
    if (is_cut_off && node.summary->name != snapshot.own.name) continue;
    for (Finding& finding : judge(node, snapshot.own)) {
      if (is_covered[index]) finding.severity = std::min(finding.severity, kWarning);
      alarms.add(*node.summary, finding);
    }
  }
  return alarms.worst_first();
}

std::string sites_headline(const ClusterSnapshot& cluster) {
  size_t sites = 0;
  size_t dark = 0;
  size_t with_gaps = 0;
  size_t on_one_host = 0;
  std::string_view noun = "edge";
  for (const SiteView& site : cluster.sites) {
    const HostCount hosts = count_hosts(site, cluster);
    if (hosts.expected == 0) continue;
    if (site.hosts.size() > 1) noun = "site";
    ++sites;
    dark += hosts.delivering == 0 ? 1 : 0;
    with_gaps += site.recently_missed > kTolerableMisses ? 1 : 0;
    on_one_host += hosts.on_one_host() ? 1 : 0;
  }
  if (sites == 0)
    return cluster.sites.empty() ? "No edge has joined" : "No edge may play this feed";
  if (dark > 0) {
    return fmt::format("{} of {} {} not playing", dark, counted(sites, noun),
                       dark == 1 ? "is" : "are");
  }
  const auto remark = [sites](size_t count, std::string_view words) {
    if (count == 0) return std::string();
    return sites == 1 ? fmt::format(", {}", words) : fmt::format(", {} {}", count, words);
  };
  return (sites == 1   ? fmt::format("The {} is playing", noun)
          : sites == 2 ? fmt::format("Both {}s are playing", noun)
                       : fmt::format("All {} {}s are playing", sites, noun)) +
         remark(with_gaps, "with gaps") + remark(on_one_host, "on one host");
}

std::optional<Alignment> alignment_of(const ClusterSnapshot& cluster) {
  std::optional<Alignment> worst;
  for (const NodeView& node : cluster.nodes) {
    const Duration within = 2 * node.summary->clock.estimated_error;
    if (node.delivers() && (!worst || within > worst->within)) worst = {within, node.summary->name};
  }
  return worst;
}

std::string headline(const Snapshot& snapshot) {
  const NodeStatus& own = snapshot.own;
  if (own.state == NodeState::kOffAir) return "Off air";
  if (own.state == NodeState::kNoRight) return "This edge has no right to this feed now";
  if (is_cut_off_source(own)) return "This source is cut off, and cannot see the sites";
  if (!has_input(snapshot)) return "No input at the source";
  if (own.role == Role::kSource) return sites_headline(snapshot.cluster);
  const NodeView* self = snapshot.own_view();
  if (self != nullptr && own.state == NodeState::kLive && self->summary->delivers_nothing) {
    return "This edge delivers nothing";
  }
  return fmt::format("This {} is {}", to_string(own.role), state_name(own.state));
}

}  // namespace

bool has_input(const Snapshot& snapshot) {
  return snapshot.own.state != NodeState::kNoInput && snapshot.own.state != NodeState::kOffAir &&
         std::ranges::none_of(snapshot.cluster.nodes, [](const NodeView& node) {
           return node.answers() && node.summary->role == Role::kSource &&
                  node.summary->state == NodeState::kNoInput;
         });
}

HostCount count_hosts(const SiteView& site, const ClusterSnapshot& cluster) {
  HostCount count;
  for (const size_t host : site.hosts) {
    count.expected += is_expected_to_play(cluster.nodes[host].standing) ? 1 : 0;
    count.delivering += cluster.nodes[host].delivers() ? 1 : 0;
  }
  return count;
}

Assessment assess(const Snapshot& snapshot) {
  Assessment assessment{.headline = headline(snapshot),
                        .alarms = gather_alarms(snapshot),
                        .alignment = alignment_of(snapshot.cluster)};
  for (Alarm& alarm : assessment.alarms) {
    if (snapshot.own.state == NodeState::kOffAir) alarm.severity = kInfo;
    assessment.severity = std::max(assessment.severity, alarm.severity);
  }
  return assessment;
}

bool frozen(const Snapshot& snapshot, LocalTime now) {
  return now - snapshot.taken_at > kFrozenAfter;
}

// With no input, or off air, every edge is alike, and a balancer that avoided all would be no help.
std::optional<std::string> unhealthy(const Snapshot& snapshot, LocalTime now) {
  const NodeState state = snapshot.own.state;
  if (state == NodeState::kStarting || state == NodeState::kStalled ||
      state == NodeState::kDraining) {
    return std::string(state_name(state));
  }
  if (frozen(snapshot, now)) return "frozen";
  const NodeView* self = snapshot.own_view();
  if (state != NodeState::kLive || self == nullptr) return std::nullopt;
  if (self->summary->delivers_nothing) return std::string(state_name(*self));
  return snapshot.lacks_playlist ? std::optional("no playlist yet") : std::nullopt;
}

}  // namespace lockstep
