#include "app/status/metrics.h"

#include <fmt/compile.h>

#include <map>
#include <set>
#include <unordered_set>

#include "app/record/json.h"
#include "app/status/assessment.h"
#include "app/status/outlook.h"
#include "app/status/quiet_sites.h"
#include "app/status/shared_causes.h"
#include "app/status/wording.h"
#include "core/base/codec.h"
#include "core/node/source_verdict.h"

namespace lockstep {
namespace {

std::string label(std::string_view name, std::string_view value) {
  if (is_valid_name(value)) return fmt::format(FMT_COMPILE("{}=\"{}\""), name, value);
  std::string printable(value);
  std::erase_if(printable, [](unsigned char letter) { return letter < ' '; });
  // Without control characters, the format's escapes are JSON's.
  return fmt::format("{}={}", name, json_text(printable));
}

/// Keeps the samples of one name together, as the format demands.
class Exposition {
 public:
  /// Names start with `prefix`, and samples carry `labels`, until the next call.
  void select(std::string_view prefix, std::string labels = {}) {
    prefix_ = prefix;
    labels_ = std::move(labels);
  }

  template <Scalar Number>
  void add(std::string_view name, std::string_view help, Number value,
           std::string_view labels = {}) {
    // Prometheus refuses a whole scrape over one "-nan", and these numbers come from other nodes.
    if (!std::isfinite(static_cast<double>(value))) return;
    std::string& family = families_[{prefix_, name}];
    if (family.empty()) {
      family = fmt::format("# HELP {0}{1} {2}\n# TYPE {0}{1} {3}\n", prefix_, name, help,
                           name.ends_with("_total") ? "counter" : "gauge");
    }
    // A scrape fails as a whole on a repeated series, and a node may give two lines one name.
    if (!labels.empty() &&
        !named_.insert(fmt::format("{}{}{},{}", prefix_, name, labels_, labels)).second) {
      return;
    }
    family.append(prefix_).append(name);
    if (!labels_.empty() || !labels.empty()) {
      family.append("{").append(labels_).append(labels_.empty() || labels.empty() ? "" : ",");
      family.append(labels).append("}");
    }
    family += fmt::format(FMT_COMPILE(" {}\n"), +value);
  }
  void add(std::string_view name, std::string_view help, Duration value) {
    add(name, help, to_seconds(value));
  }
  template <class T>
  void add(std::string_view name, std::string_view help, const std::optional<T>& value) {
    if (value) add(name, help, *value);
  }

  [[nodiscard]] std::string text() const {
    std::string all;
    for (const auto& [name, family] : families_) all += family;
    return all;
  }

 private:
  std::string_view prefix_;
  std::string labels_;
  /// By prefix and name, which are string literals.
  std::map<std::pair<std::string_view, std::string_view>, std::string> families_;
  std::unordered_set<std::string> named_;
};

void add_lines(Exposition& out, const std::vector<LineStatus>& lines) {
  for (const LineStatus& line : lines) {
    const std::string which = label("line", line.name);
    out.add("line_dead", "1 while peers answer by another line and not by this one.",
            line.state == LineState::kDead, which);
    out.add("line_sent_bytes_total", "UDP payload bytes sent by the line.", line.bytes_sent, which);
    out.add("line_received_bytes_total", "UDP payload bytes received by the line.",
            line.bytes_received, which);
  }
}

void add_legs(Exposition& out, const std::vector<LegStatus>& legs) {
  for (const LegStatus& leg : legs) {
    const std::string which = label("leg", leg.name);
    out.add("leg_trouble", "1 while the leg is down, losing packets, or carries another stream.",
            !leg.trouble().empty(), which);
    out.add("leg_datagrams_total", "Datagrams that the leg brought.", leg.datagrams, which);
    out.add("leg_lost_datagrams_total", "Datagrams that the leg lost.", leg.lost_datagrams, which);
    for (size_t index = 0; index < leg.errors.size(); ++index) {
      out.add("leg_stream_errors_total", "ETSI TR 101 290 errors in the leg's stream.",
              leg.errors[index], which + ',' + label("error", kStreamErrorNames[index]));
    }
  }
}

void add_key_expiry(Exposition& out, UtcTime expires) {
  out.add("key_expiry_timestamp_seconds", "When the node's key expires.",
          expires.time_since_epoch());
}

void add_last_mile(Exposition& out, const LastMile& way) {
  out.add("last_mile_round_trip_seconds", "The round trip to a taker's furthest receiver.",
          way.round_trip);
  out.add("last_mile_sent_packets_total", "Packets sent to a taker, without repairs.", way.sent);
  out.add("last_mile_reported_lost_packets_total", "Packets that a taker asked for again.",
          way.reported_lost);
  out.add("last_mile_resent_packets_total", "Repairs sent to a taker.", way.resent);
}

void add_summary(Exposition& out, const NodeView& view) {
  const NodeSummary& node = *view.summary;
  // The rest would only repeat its edge's, and its frames are counted as its site's.
  if (node.last_mile) return add_last_mile(out, *node.last_mile);
  out.add("stalled", "1 while the feed is not reaching the node.",
          node.state == NodeState::kStalled);
  out.add("troubles", "How many things the node says stand in the way of the promises.",
          node.troubles.size());
  if (node.key_expires > UtcTime{}) add_key_expiry(out, node.key_expires);
  out.add("clock_locked", "1 while the node's clock is sure enough to play by.", node.clock.locked);
  out.add("clock_trusted", "1 while the node's trusted clock is in force.",
          node.clock.using_trusted_clock);
  out.add("clock_error_seconds", "The clock's estimated error.", node.clock.estimated_error);
  out.add("clock_error_bound_seconds", "The clock's error at worst, however uneven the paths.",
          node.clock.guaranteed_error);
  if (node.parent) {
    out.add("parent_round_trip_seconds", "The round trip to the parent.", node.parent->round_trip);
    out.add("parent_loss_ratio", "Packet loss from the parent, before repair.", node.parent->loss);
    out.add("survives_parent_death", "1 if the standby could take over without a frame lost.",
            node.survives_parent_death);
  }
  out.add("suppliers_sending", "Suppliers that send a share of the feed unasked.",
          std::ranges::count_if(node.suppliers, [](const auto& one) { return one.share > 0; }));
  add_lines(out, node.lines);
  out.add("failovers_total", "Moves to the standby parent.", node.failovers);
  if (node.role != Role::kEdge) {
    out.add("children", "Nodes that take the feed from this one.", node.children);
    out.add("spare_children", "How many more children the uplink and the processor have room for.",
            node.spare_children);
    return;
  }
  out.add("frames_output_total", "Frames output on time.", view.tally.most_played);
  out.add("frames_missed_total", "Frames that reached no output.", view.tally.most_missed);
  out.add("delivers_nothing", "1 while the edge plays and no output takes the frames.",
          node.delivers_nothing);
  out.add("stalls_total", "Times that the edge ran dry.", node.stalls);
  out.add("time_to_spare_seconds", "The recent least time from a whole frame to its deadline.",
          node.time_to_spare);
  out.add("lowest_latency_seconds", "The least latency that the edge's path could hold.",
          node.lowest_latency);
  out.add("viewers", "Viewers connected to the edge.", node.viewers);
}

/// What all feeds share.
void add_host(Exposition& out, const Snapshot& snapshot) {
  const NodeStatus& own = snapshot.own;
  out.add("info", "Which node this is.", 1,
          fmt::format("{},{},{},{},{}", label("feed", snapshot.default_feed),
                      label("node", own.name), label("role", to_string(own.role)),
                      label("region", own.region), label("version", LOCKSTEP_VERSION)));
  const LinkCounters& traffic = own.traffic;
  out.add("sent_packets_total", "UDP datagrams sent.", traffic.packets_sent);
  out.add("sent_bytes_total", "UDP payload bytes sent.", traffic.bytes_sent);
  out.add("received_packets_total", "UDP datagrams received.", traffic.packets_received);
  out.add("received_bytes_total", "UDP payload bytes received.", traffic.bytes_received);
  for (const auto& [reason, count] : {std::pair{"malformed", traffic.dropped_malformed},
                                      {"forged", traffic.dropped_forged},
                                      {"replayed", traffic.dropped_replayed}}) {
    out.add("dropped_packets_total", "Datagrams refused.", count, label("reason", reason));
  }
  out.add("refused_handshakes_total", "Handshakes refused.", traffic.handshakes_refused);
}

bool hears_encoder(const InputStatus& input) {
  if (input.legs.size() < 2 || std::ranges::none_of(input.legs, &LegStatus::plays_slate))
    return input.receiving;
  return has_encoders_pictures(input.legs);
}

void add_own(Exposition& out, const Snapshot& snapshot) {
  const NodeStatus& own = snapshot.own;
  for (const std::string_view state : kStateNames) {
    out.add("state", "1 for the state that the node is in.", state == state_name(own.state),
            label("state", state));
  }
  out.add("latency_seconds", "From capture to output.", own.latency);
  out.add("feed_bytes_per_second", "The feed's recent rate.", own.feed_bps / 8);
  out.add("clock_holdover", "1 while the clock has no fresh solution.", own.clock.holdover);
  out.add("sent_symbols_total", "Pieces of the feed sent to children.", own.symbols_sent);
  out.add("sent_repairs_total", "Pieces sent to repair loss.", own.repairs_sent);
  out.add("frames_rejected_total", "Frames whose signature did not verify.", own.frames_rejected);
  if (own.input) {
    out.add("input_receiving", "1 while the encoder's stream arrives.", hears_encoder(*own.input));
    out.add("input_bytes_total", "Bytes from the encoder.", own.input->bytes);
    out.add("input_frames_total", "Frames from the encoder.", own.input->frames);
    out.add("input_damaged_frames_total", "Frames damaged on the way from the encoder.",
            own.input->damaged_frames);
    out.add("input_budget_eaten_seconds", "How much of the latency the encoder's timing takes.",
            own.input->budget_eaten);
    add_legs(out, own.input->legs);
  }
  for (const Figure& figure : snapshot.figures) out.add(figure.name, figure.help, figure.value);
}

std::unordered_set<std::string> nodes_in_alarms(const Snapshot& snapshot) {
  std::unordered_set<std::string> names;
  for (const Alarm& alarm : assess(snapshot).alarms)
    names.insert(alarm.nodes.begin(), alarm.nodes.end());
  return names;
}

void add_nodes(Exposition& out, const Snapshot& snapshot, bool is_large) {
  const auto in_alarms = is_large ? nodes_in_alarms(snapshot) : std::unordered_set<std::string>{};
  std::set<std::string> twins;
  for (const SiteView& site : snapshot.cluster.sites) {
    if (site.hosts.size() > 1) twins.insert(site.name);
  }
  for (const auto& [name, expires] : snapshot.cluster.other_expiring_keys) {
    out.select("lockstep_site_", label("feed", snapshot.own.feed) + ',' + label("site", name));
    add_key_expiry(out, expires);
  }
  for (const NodeView& node : snapshot.cluster.nodes) {
    if (!node.answers() && !is_unheard(node.standing)) continue;
    const NodeSummary& summary = *node.summary;
    // One of a site's hosts may bear the site's name.
    const bool is_host = !summary.given_site.empty() || twins.contains(summary.site());
    out.select(
        "lockstep_site_",
        fmt::format("{},{},{},{}{}", label("feed", snapshot.own.feed), label("site", summary.name),
                    label("role", to_string(summary.role)), label("region", summary.region),
                    is_host ? ',' + label("host_of", summary.site()) : ""));
    out.add("up", "1 while the node answers the source.", node.answers());
    if (!node.answers()) continue;
    if (is_large && summary.role == Role::kEdge && !in_alarms.contains(summary.name)) continue;
    out.add("key_shared", "1 while two hosts run with the node's key.", node.key_shared);
    add_summary(out, node);
  }
}

void add_sites(Exposition& out, const Snapshot& snapshot) {
  const ClusterSnapshot& cluster = snapshot.cluster;
  out.select("lockstep_delivery_", label("feed", snapshot.own.feed));
  out.add("between_matches", "1 while the plan has the feed off air, even if its input runs.",
          snapshot.is_between_matches);
  out.add("off_air", "1 while a command or the plan has the feed off air, even if its input runs.",
          snapshot.is_off_air);
  out.add("off_air_without_end", "1 while `off-air` holds, and no date or match will end it.",
          snapshot.is_off_air_without_end);
  out.add("on_air", "1 while the leading source has frames for the sites.", has_input(snapshot));
  for (const SiteView& site : cluster.sites) {
    const HostCount hosts = count_hosts(site, cluster);
    // A site that was sent away is no fault, so nothing is to fire for it.
    if (hosts.expected == 0) continue;
    out.select("lockstep_delivery_",
               label("feed", snapshot.own.feed) + ',' + label("site", site.name));
    out.add("hosts", "The site's hosts that should be playing.", hosts.expected);
    out.add("hosts_delivering", "The site's hosts whose frames reach an output.", hosts.delivering);
    out.add("frames_played_total", "Frames that any host delivered.", site.tally.most_played);
    out.add("frames_missed_total", "Frames that no host delivered.", site.tally.most_missed);
    out.add("unrecorded_seconds", "Time on air in which the site was down or unheard.",
            site.tally.unrecorded);
    out.add("unknown_seconds", "Time that was owed, and that nobody saw played or missed.",
            site.tally.unknown);
  }
}

/// What keeps a site or a host from having an alert of its own.
void add_excuses(Exposition& out, const Snapshot& snapshot) {
  const std::string feed = label("feed", snapshot.own.feed) + ',';
  const QuietSites quiet(snapshot);
  std::set<std::string_view> quiet_names;
  for (const NodeView& node : snapshot.cluster.nodes) {
    if (!quiet.why(*node.summary).empty()) quiet_names.insert(node.summary->name);
  }
  for (const SiteView& site : snapshot.cluster.sites) {
    // A mute of the host that bears the site's name is that of the site.
    if (!quiet.why(site.name).empty()) quiet_names.insert(site.name);
  }
  for (const std::string_view name : quiet_names) {
    out.select("lockstep_site_", feed + label("site", name));
    out.add("quiet", "1 while the site or host is muted, closed, or has no use for the feed.", 1);
  }
  for (const auto& [name, cause] : shared_causes(snapshot)) {
    out.select("lockstep_site_", feed + label("site", name) + ',' + label("cause", cause));
    out.add("failed_by", "1 while the site's or host's trouble is due to this cause.", 1);
  }
}

void add_next_matches(Exposition& out, const Outlook& outlook, UtcTime date) {
  using enum Readiness;
  for (const MatchOutlook& one : outlook.matches) {
    if (one.match->period.from <= date) continue;
    out.select("lockstep_match_", label("match", one.match->name));
    out.add("begins_in_seconds", "The time until the kick-off of a feed's next match.",
            one.match->period.from - date);
    for (const Readiness readiness : {kReady, kAwaited, kAtRisk, kNotReady}) {
      out.add("sites", "The sites that have a right to the match, by their readiness.",
              one.count(readiness), label("readiness", readiness_name(readiness)));
    }
    for (size_t index = 0; index < one.verdicts.size(); ++index) {
      const Readiness readiness = one.verdicts[index].readiness;
      if (readiness == kAwaited || one.verdicts[index].is_quiet) continue;
      const std::string site = label("site", (*one.sites)[index].name);
      if (readiness != kReady) {
        out.add("site_would_be_dark", "1 if the site is not ready, and 0 if it is only at risk.",
                readiness == kNotReady, site);
      }
      out.add("site_ready",
              "1 if the site is ready for the match, and 0 if it is not or is at risk.",
              readiness == kReady, site);
    }
  }
}

}  // namespace

std::string metrics_text(const Snapshots& feeds, size_t most) {
  size_t sites = 0;
  for (const auto& snapshot : feeds) sites += snapshot->cluster.sites.size();
  Exposition out;
  out.select("lockstep_");
  add_host(out, *feeds.front());
  for (const auto& snapshot : feeds) {
    const NodeStatus& own = snapshot->own;
    out.select("lockstep_", own.feed == snapshot->default_feed ? "" : label("feed", own.feed));
    add_own(out, *snapshot);
    if (const NodeView* self = snapshot->own_view()) add_summary(out, *self);
    if (own.role != Role::kSource) continue;
    add_nodes(out, *snapshot, sites > most);
    add_sites(out, *snapshot);
    add_excuses(out, *snapshot);
  }
  if (const Snapshot& first = *feeds.front(); first.outlook)
    add_next_matches(out, *first.outlook, first.tournament.date);
  return out.text();
}

}  // namespace lockstep
