#include "app/status/assessment.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "app/config/contested_ports.h"
#include "app/status/outlook.h"
#include "app/status/quiet_sites.h"
#include "app/status/wording.h"
#include "core/base/utc_text.h"
#include "core/node/line_verdict.h"

namespace lockstep {
namespace {

using enum Severity;

/// More than this in a minute at 60 fps is under 99.9%.
constexpr std::uint64_t kTolerableMisses = 3;
constexpr Duration kFrozenAfter = 1s;
/// For all of a region's nodes to be heard once its cut has healed, and to say that they are well.
constexpr Duration kTimeToHeal = 5s;

/// Something wrong at one node or site. Those with the same `of_many` share an alarm.
struct Finding {
  Severity severity;
  /// Follows the node's name.
  std::string of_one;
  /// Follows "12 edges".
  std::string of_many = of_one;
  /// It tells of frames that were missed.
  bool is_loss = false;

  /// The fault of a site that is muted or closed is still told, but raises no alarm.
  [[nodiscard]] Finding quieted(std::string_view why) const {
    if (why.empty()) return *this;
    if (why == QuietSites::kHasNoUse) {
      return {kInfo, " has no output of this feed, and so does not draw it",
              " have no output of this feed, and so do not draw it"};
    }
    return {kInfo, fmt::format("{} ({})", of_one, why), fmt::format("{} ({})", of_many, why)};
  }
};

std::optional<Finding> judge_standing(const NodeView& node) {
  switch (node.standing) {
    case Standing::kAnswering:
      if (node.was_heard) return std::nullopt;
      return Finding{kWarning, " is expected, and has yet to be heard from",
                     " are expected, and have yet to be heard from"};
    case Standing::kSilent:
      return Finding{kError, " is not answering: dead, or cut off",
                     " are not answering: dead, or cut off"};
    case Standing::kAbsent:
      return Finding{kError, " should be running, and has not been heard from",
                     " should be running, and have not been heard from"};
    case Standing::kStopped:
      return Finding{node.summary->role == Role::kEdge ? kError : kWarning, " was shut down",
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

/// The trouble is the whole host's, so the input that was left out may be another feed's.
Finding judge_lack_of_input(const NodeSummary& source) {
  const auto trouble = std::ranges::find_if(source.troubles, [](const std::string& one) {
    return one.find(kLeavesPairOut) != std::string::npos;
  });
  if (trouble != source.troubles.end())
    return {kError, " has no input, and " + *trouble, " have no input, and " + *trouble};
  return {kError, " has no input: check the encoder", " have no input: check the encoder"};
}

std::optional<Finding> judge_state(const NodeSummary& summary) {
  if (summary.state == NodeState::kLive && summary.delivers_nothing) {
    if (is_taker(summary.name))
      return Finding{kError, " is dark: no receiver answers", " are dark: no receiver answers"};
    return Finding{kError, " delivers nothing: no output takes its frames",
                   " deliver nothing: no output takes their frames"};
  }
  switch (summary.state) {
    case NodeState::kStalled:
      if (std::ranges::any_of(summary.troubles, tells_of_giving_way)) {
        return Finding{kError, " is stalled: the feed has given way to others",
                       " are stalled: the feed has given way to others"};
      }
      return Finding{kError, " is stalled: the feed is not reaching it",
                     " are stalled: the feed is not reaching them"};
    case NodeState::kNoInput:
      if (summary.role != Role::kSource) return std::nullopt;
      return judge_lack_of_input(summary);
    case NodeState::kStarting:
      return Finding{kWarning, " is starting", " are starting"};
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
  if (edge.clock.paths_disagree) {
    findings.push_back({kWarning, " has near and far paths that give different times",
                        " have near and far paths that give different times"});
  }
  if (edge.clock.holdover) {
    findings.push_back({kWarning, " is coasting on an old clock solution",
                        " are coasting on an old clock solution"});
  }
}

Severity severity_of_loss(std::uint64_t frames) {
  return frames <= kTolerableMisses ? kWarning : kError;
}

/// What every site lost is the source's affair, and is told once. The time in which a host was down
/// is told once it `delivers` again: until then it has another alarm, and entries on their way.
void judge_losses(const FrameTally& tally, bool delivers, std::vector<Finding>& findings) {
  if (const std::uint64_t frames = tally.recently_unrecorded; delivers && frames > 0) {
    findings.push_back({severity_of_loss(frames),
                        fmt::format(" has just been down for {}", counted(frames, "frame")),
                        " have just been down", true});
  }
  if (const std::uint64_t frames = tally.recently_unknown; delivers && frames > 0) {
    findings.push_back(
        {kWarning,
         fmt::format(" may just have missed {}, which nobody saw played", counted(frames, "frame")),
         " may just have missed frames, which nobody saw played", true});
  }
  if (const std::uint64_t frames = tally.recently_missed - tally.all_recently_lost_upstream()) {
    const Severity severity = severity_of_loss(frames);
    findings.push_back(
        {severity, fmt::format(" has just missed {}", counted(frames, "frame")),
         severity == kWarning ? " have each just missed a few frames" : " have just missed frames",
         true});
  }
}

Finding expiring_key(UtcTime expires) {
  return {kWarning, " has a key that expires on " + utc_text(expires).substr(0, 10),
          " have keys that expire within two weeks"};
}

std::vector<Finding> judge(const NodeView& node, const NodeStatus& own, bool is_on_air) {
  // All that such a node last said is out of date.
  if (auto finding = judge_standing(node)) return {std::move(*finding)};
  const NodeSummary& summary = *node.summary;
  std::vector<Finding> findings;
  if (node.key_shared) {
    findings.push_back({kError, " is running on two hosts at once: give each its own key",
                        " are each running on two hosts at once: give each host its own key"});
  }
  if (auto finding = judge_state(summary)) findings.push_back(std::move(*finding));
  if (is_on_air && summary.role == Role::kEdge &&
      (summary.state == NodeState::kNoInput || summary.state == NodeState::kOffAir)) {
    findings.push_back({kWarning, " is about to play: the input is back",
                        " are about to play: the input is back"});
  }
  // The rest would say the same again.
  if (summary.role == Role::kSource && summary.state == NodeState::kNoInput) return findings;

  if (!summary.input_faults.empty()) {
    const std::string given =
        " given a damaged stream (" + summary.input_faults + "): check the encoder and its link";
    findings.push_back({kWarning, " is" + given, " are" + given});
  }
  judge_losses(node.tally, node.delivers(), findings);
  if (own.date && summary.key_expires > UtcTime{} && summary.key_expires < *own.date + kKeyNotice) {
    findings.push_back(expiring_key(summary.key_expires));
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
  return site.tally.losses.is_ongoing(kDarkEpisode) &&
         std::ranges::any_of(site.hosts, [&](size_t host) {
           const NodeView& node = cluster.nodes[host];
           return node.answers() && node.summary->state == NodeState::kStarting;
         });
}

/// Its hosts are starting for the first time, or the input has just come back and is on its way.
bool is_yet_to_play(const SiteView& site, const ClusterSnapshot& cluster) {
  return count_hosts(site, cluster).delivering == 0 && !is_starting_again(site, cluster) &&
         std::ranges::any_of(site.hosts, [&](size_t host) {
           const NodeView& node = cluster.nodes[host];
           const NodeState state = node.summary->state;
           return node.answers() && (state == NodeState::kStarting ||
                                     state == NodeState::kNoInput || state == NodeState::kOffAir);
         });
}

/// Mostly a site of several hosts has, since a lone host's alarms are its site's.
bool has_own_alarms(const SiteView& site, const ClusterSnapshot& cluster) {
  return (count_hosts(site, cluster).expected > 1 || is_starting_again(site, cluster)) &&
         !is_yet_to_play(site, cluster);
}

std::vector<Finding> judge(const SiteView& site, HostCount hosts) {
  std::vector<Finding> findings;
  if (hosts.delivering == 0) {
    findings.push_back({kError, " is dark: none of its hosts delivers",
                        " are dark: none of their hosts delivers"});
  } else if (hosts.on_one_host()) {
    findings.push_back({kWarning, " is down to one host", " are each down to one host"});
  }
  judge_losses(site.tally, hosts.delivering > 0, findings);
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

  /// `alarms` go before others of their severity.
  std::vector<Alarm> worst_first(std::vector<Alarm> alarms) {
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

/// Whether the leading source's input carries tables or sound, and no pictures.
bool lacks_pictures(const ClusterSnapshot& cluster) {
  return std::ranges::any_of(cluster.nodes, [](const NodeView& node) {
    return node.answers() && node.summary->state == NodeState::kLive &&
           InputStatus{.receiving = true, .legs = node.summary->legs}.lacks_pictures();
  });
}

/// Such a source hears nobody, and that says nothing about them.
bool is_cut_off_source(const NodeStatus& own) {
  return own.role == Role::kSource && own.state == NodeState::kStalled;
}

/// What regions' cuts account for, so that nothing else raises an alarm for it.
struct Cuts {
  std::vector<Alarm> alarms;
  /// Those that cannot be heard now.
  std::vector<std::string> regions;
  /// Their nodes, and those that have only just been heard again, whose news is still of the cut.
  std::set<std::string> unheard;
  /// The nodes of those that were cut off in the last minute.
  std::set<std::string> back;

  [[nodiscard]] bool explains(const NodeView& node, const Finding& finding) const {
    return finding.is_loss && back.contains(node.summary->name);
  }
};

Cuts review_cuts(const Snapshot& snapshot) {
  Cuts cuts;
  if (is_cut_off_source(snapshot.own) || !snapshot.own.date) return cuts;
  const UtcTime date = *snapshot.own.date;
  for (const Incident& incident : cuts_of(snapshot.cluster)) {
    const bool goes_on =
        std::ranges::all_of(incident.members, [](auto& one) { return one.episode->ongoing; });
    const bool is_healing = date < incident.first_end(date) + kTimeToHeal;
    if (!is_healing && (incident.ongoing() || incident.end(date) < date - 1min)) continue;
    const bool was_free =
        !incident.ongoing() && incident.cut->frames_missed + incident.cut->frames_unrecorded == 0;
    Alarm& alarm =
        cuts.alarms.emplace_back(Alarm{was_free ? kWarning : kError, describe(incident, date)});
    alarm.region = incident.cut->region;
    for (const Incident::Member& member : incident.members) alarm.nodes.push_back(*member.name);
    std::ranges::sort(alarm.nodes);
    for (const std::string& name : alarm.nodes)
      (is_healing ? cuts.unheard : cuts.back).insert(name);
    if (goes_on) cuts.regions.push_back(incident.cut->region);
  }
  std::ranges::reverse(cuts.alarms);
  return cuts;
}

/// Alarms that concern every site, and name the source's side as the cause.
void add_alarms_of_input(const Snapshot& snapshot, std::vector<Alarm>& alarms) {
  if (lacks_pictures(snapshot.cluster)) {
    alarms.push_back({kError, "the source's input runs on without pictures: check the encoder"});
  }
  const auto& sites = snapshot.cluster.sites;
  const auto worst = std::ranges::max_element(
      sites, {}, [](const SiteView& site) { return site.tally.all_recently_lost_upstream(); });
  if (worst == sites.end()) return;
  std::multimap<std::uint64_t, Cause, std::greater<>> losses;
  for (const auto& [cause, frames] : worst->tally.recently_lost_upstream)
    losses.emplace(frames, cause);
  if (losses.empty()) return;
  std::vector<std::string> parts;
  for (const auto& [frames, cause] : losses)
    parts.push_back(fmt::format("{}: {}", counted(frames, "frame"), to_string(cause)));
  alarms.push_back({severity_of_loss(worst->tally.all_recently_lost_upstream()),
                    fmt::format("the feed has just lost {}", fmt::join(parts, "; and "))});
}

void add_alarm_of_other_keys(const ClusterSnapshot& cluster, std::vector<Alarm>& alarms) {
  const auto& keys = cluster.other_expiring_keys;
  if (keys.empty()) return;
  const Finding finding = expiring_key(keys.begin()->second);
  alarms.push_back({kWarning, keys.size() == 1
                                  ? keys.begin()->first + finding.of_one
                                  : counted(keys.size(), "waiting node") + finding.of_many});
}

/// A relay's death is only protection gone, unless a node that it fed has found no other supplier.
void soften_if_harmless(const NodeView& node, const ClusterSnapshot& cluster, Finding& finding) {
  if (node.summary->role != Role::kRelay || node.standing != Standing::kSilent) return;
  const bool strands_any = std::ranges::any_of(cluster.nodes, [&](const NodeView& child) {
    const std::optional<PathStatus>& parent = child.summary->parent;
    return parent && parent->name == node.summary->name &&
           (child.standing == Standing::kSilent ||
            (child.answers() && child.summary->state == NodeState::kStalled));
  });
  if (strands_any) return;
  finding = {kWarning, " is not answering; others have taken over its work",
             " are not answering; others have taken over their work"};
}

std::vector<Alarm> gather_alarms(const Snapshot& snapshot, Cuts cuts) {
  const bool is_on_air = has_input(snapshot);
  const ClusterSnapshot& cluster = snapshot.cluster;
  const bool is_cut_off = is_cut_off_source(snapshot.own);
  const auto is_unheard = [&](size_t node) {
    const std::string& name = cluster.nodes[node].summary->name;
    return cuts.unheard.contains(name) || (is_cut_off && name != snapshot.own.name);
  };
  if (is_on_air) add_alarms_of_input(snapshot, cuts.alarms);

  const QuietSites quiet(snapshot);
  Alarms alarms;
  std::vector<bool> is_covered(cluster.nodes.size());
  for (const SiteView& site : cluster.sites) {
    const HostCount hosts = count_hosts(site, cluster);
    if (!is_on_air || std::ranges::all_of(site.hosts, is_unheard) || !has_own_alarms(site, cluster))
      continue;
    for (const Finding& finding : judge(site, hosts)) {
      if (!cuts.explains(cluster.nodes[site.hosts.front()], finding))
        alarms.add(site, cluster, finding.quieted(quiet.why(site.name)));
    }
    for (const size_t host : site.hosts) is_covered[host] = hosts.delivering > 0;
  }
  for (size_t index = 0; index < cluster.nodes.size(); ++index) {
    const NodeView& node = cluster.nodes[index];
    if (is_unheard(index)) continue;
    for (Finding& finding : judge(node, snapshot.own, is_on_air)) {
      if (is_covered[index]) finding.severity = std::min(finding.severity, kWarning);
      soften_if_harmless(node, cluster, finding);
      if (!cuts.explains(node, finding))
        alarms.add(*node.summary, finding.quieted(quiet.why(*node.summary)));
    }
  }
  add_alarm_of_other_keys(cluster, cuts.alarms);
  return alarms.worst_first(std::move(cuts.alarms));
}

std::string all_are_playing(size_t sites, std::string_view noun) {
  if (sites == 1) return fmt::format("The {} is playing", noun);
  if (sites == 2) return fmt::format("Both {}s are playing", noun);
  return fmt::format("All {} {}s are playing", sites, noun);
}

/// Of the sites that should play.
struct SiteCount {
  size_t sites = 0;
  size_t dark = 0;
  size_t with_gaps = 0;
  size_t on_one_host = 0;
  /// These are dark and quiet, and not among the others.
  size_t resting = 0;
  std::string_view noun = "edge";
};

SiteCount count_sites(const Snapshot& snapshot) {
  const QuietSites quiet(snapshot);
  SiteCount count;
  for (const SiteView& site : snapshot.cluster.sites) {
    const HostCount hosts = count_hosts(site, snapshot.cluster);
    if (hosts.expected == 0) continue;
    if (hosts.delivering == 0 && !quiet.why(site.name).empty()) {
      ++count.resting;
      continue;
    }
    if (site.hosts.size() > 1) count.noun = "site";
    ++count.sites;
    count.dark += hosts.delivering == 0 ? 1 : 0;
    count.with_gaps +=
        site.tally.recently_missed + site.tally.recently_unrecorded > kTolerableMisses ? 1 : 0;
    count.on_one_host += hosts.on_one_host() ? 1 : 0;
  }
  return count;
}

std::string sites_headline(const Snapshot& snapshot) {
  const ClusterSnapshot& cluster = snapshot.cluster;
  const auto [sites, dark, with_gaps, on_one_host, resting, noun] = count_sites(snapshot);
  if (sites == 0 && snapshot.is_off_air) return "Off air";
  if (sites == 0 && resting > 0) return "Every site is closed, muted or without an output";
  if (sites == 0)
    return cluster.sites.empty() ? "No edge has joined" : "No edge may play this feed";
  if (dark > 0) {
    return fmt::format("{} of {} {} not playing", dark, counted(sites, noun),
                       dark == 1 ? "is" : "are");
  }
  const auto remark = [sites = sites](size_t count, std::string_view words) {
    if (count == 0) return std::string();
    return sites == 1 ? fmt::format(", {}", words) : fmt::format(", {} {}", count, words);
  };
  return all_are_playing(sites, noun) + remark(with_gaps, "with gaps") +
         remark(on_one_host, "on one host") +
         (resting > 0 ? fmt::format("; {} more closed, muted or without an output", resting) : "");
}

std::optional<Alignment> alignment_of(const ClusterSnapshot& cluster) {
  Alignment alignment;
  std::set<std::string> regions;
  std::set<std::string> trusted;
  for (const NodeView& node : cluster.nodes) {
    const NodeSummary& summary = *node.summary;
    if (node.answers() && summary.clock.using_trusted_clock) trusted.insert(summary.region);
    if (!node.delivers()) continue;
    regions.insert(summary.region);
    alignment.at_most = std::max(alignment.at_most, 2 * summary.clock.guaranteed_error);
    if (alignment.worst_edge.empty() || 2 * summary.clock.estimated_error > alignment.within) {
      alignment.within = 2 * summary.clock.estimated_error;
      alignment.worst_edge = summary.name;
    }
  }
  for (const std::string& region : regions) {
    (trusted.contains(region) ? alignment.trusted_regions : alignment.untrusted_regions)
        .push_back(region);
  }
  return regions.empty() ? std::nullopt : std::optional(std::move(alignment));
}

/// Whether a site's viewers have lost more than a few frames, or have no picture.
bool is_seen_by_viewers(const Snapshot& snapshot, const std::vector<Alarm>& alarms) {
  const NodeState state = snapshot.own.state;
  if (state == NodeState::kOffAir) return false;
  if (!has_input(snapshot) || state == NodeState::kStalled) return true;
  std::set<std::string_view> edges;
  for (const NodeView& node : snapshot.cluster.nodes) {
    if (node.summary->role == Role::kEdge) edges.insert(node.summary->name);
  }
  return std::ranges::any_of(alarms, [&](const Alarm& alarm) {
    return alarm.severity == kError &&
           (alarm.nodes.empty() ||
            std::ranges::any_of(alarm.nodes, [&](auto& name) { return edges.contains(name); }));
  });
}

std::string headline(const Snapshot& snapshot, const std::vector<std::string>& cut_regions) {
  const NodeStatus& own = snapshot.own;
  if (own.state == NodeState::kOffAir) return "Off air";
  if (own.state == NodeState::kNoRight) return "This edge has no right to this feed now";
  if (is_cut_off_source(own)) return "This source is cut off, and cannot see the sites";
  if (!has_input(snapshot)) return "No input at the source";
  if (lacks_pictures(snapshot.cluster)) return "No pictures at the source";
  if (cut_regions.size() > 2) return counted(cut_regions.size(), "region") + " are cut off";
  if (!cut_regions.empty()) {
    return fmt::format("{} {} cut off", fmt::join(cut_regions, " and "),
                       cut_regions.size() == 1 ? "is" : "are");
  }
  if (own.role == Role::kSource && own.state != NodeState::kStarting)
    return sites_headline(snapshot);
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

std::string explain(const Alignment& alignment) {
  if (!alignment.in_step()) {
    return fmt::format(
        "{} is least sure of its clock: give it a nearer relay, let UDP pass between it and other "
        "edges, or give its region a trusted clock",
        alignment.worst_edge);
  }
  if (alignment.untrusted_regions.empty()) return "trusted clocks are in force in every region";
  if (!alignment.assumes_even_paths()) return "one region, with no trusted clock";
  return fmt::format(
      "{}; uneven paths could make it {:.0f} ms",
      alignment.trusted_regions.empty()
          ? "no trusted clock is in force"
          : fmt::format("no trusted clock in {}", fmt::join(alignment.untrusted_regions, ", ")),
      std::ceil(to_ms(std::max(alignment.at_most, alignment.within))));
}

std::vector<Alarm> alarms_before_kick_off(const MatchOutlook& one, const Outlook& outlook,
                                          UtcTime date) {
  const Duration left = one.match->period.from - date;
  if (left <= 0s || left >= kWatchedBeforeKickOff) return {};
  std::vector<Alarm> alarms;
  for (const auto& [readiness, words] :
       {std::pair{Readiness::kNotReady, "not ready"}, {Readiness::kAtRisk, "at risk"}}) {
    Alarm alarm{.match = one.match->name};
    for (size_t index = 0; index < one.verdicts.size(); ++index) {
      if (one.verdicts[index].readiness != readiness || one.verdicts[index].is_quiet) continue;
      const EntitledSite& site = (*one.sites)[index];
      alarm.sites.push_back(site.name);
      for (const size_t host : site.hosts) alarm.nodes.push_back((*outlook.hosts)[host].name);
    }
    if (alarm.sites.empty()) continue;
    alarm.text =
        fmt::format("{} of {} {} {} for {}", alarm.sites.size(), counted(one.sites->size(), "site"),
                    alarm.sites.size() == 1 ? "is" : "are", words, alarm.match);
    alarms.push_back(std::move(alarm));
  }
  return alarms;
}

Assessment assess(const Snapshot& snapshot) {
  const Cuts cuts = review_cuts(snapshot);
  Assessment assessment{.headline = headline(snapshot, cuts.regions),
                        .alarms = gather_alarms(snapshot, cuts),
                        .alignment = alignment_of(snapshot.cluster)};
  assessment.is_seen_by_viewers = is_seen_by_viewers(snapshot, assessment.alarms);
  std::vector<Alarm>& alarms = assessment.alarms;
  for (Alarm& alarm : alarms) {
    if (snapshot.own.state == NodeState::kOffAir) alarm.severity = kInfo;
  }
  if (const MatchOutlook* next = next_match_of(snapshot)) {
    const auto more = alarms_before_kick_off(*next, *snapshot.outlook, snapshot.tournament.date);
    const auto is_error = [](const Alarm& alarm) { return alarm.severity == kError; };
    alarms.insert(std::ranges::partition_point(alarms, is_error), more.begin(), more.end());
  }
  if (!alarms.empty()) assessment.severity = alarms.front().severity;
  return assessment;
}

bool frozen(const Snapshot& snapshot, LocalTime now) {
  return now - snapshot.taken_at > kFrozenAfter + snapshot.extra_pause;
}

// Off air every edge is alike, and a balancer that avoided all would be no help.
std::optional<std::string> unhealthy(const Snapshot& snapshot, LocalTime now) {
  const NodeState state = snapshot.own.state;
  if (state == NodeState::kStarting || state == NodeState::kStalled ||
      state == NodeState::kDraining ||
      (state == NodeState::kNoInput && snapshot.own.role == Role::kEdge)) {
    return std::string(state_name(state));
  }
  if (frozen(snapshot, now)) return "frozen";
  const NodeView* self = snapshot.own_view();
  if (state != NodeState::kLive || self == nullptr) return std::nullopt;
  // Viewers could still be served, and a balancer that sent none would keep it so.
  if (self->summary->delivers_nothing && !self->summary->viewers)
    return std::string(state_name(*self));
  return snapshot.lacks_playlist ? std::optional("no playlist yet") : std::nullopt;
}

}  // namespace lockstep
