#include "lab/world/world.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <cmath>

#include "core/base/codec.h"

namespace lockstep::lab {
namespace {

constexpr Duration kYear = 24h * 365;

std::optional<double> bps_of(std::optional<double> mbps) {
  return mbps ? std::optional(*mbps * 1e6) : std::nullopt;
}

std::uint32_t region_index(const Scenario& scenario, std::string_view name) {
  return std::ranges::find(scenario.regions, name, &RegionSpec::name) - scenario.regions.begin();
}

bool is_of_paths(FaultKind kind) {
  return kind == FaultKind::kCut || kind == FaultKind::kDegrade || kind == FaultKind::kReroute ||
         kind == FaultKind::kDropLarge;
}

bool is_rightful_switch(const World& world, const Fault& order) {
  const size_t feed = world.feed_named(order.feed);
  for (NodeIndex node = 0; node < world.size(); ++node) {
    if (order.nodes[node] && !world.may_have(node, feed)) return false;
  }
  return world.feed_name(feed) == order.feed && order.target >= world.first_edge();
}

std::uint64_t zipf_share(const RegionSpec& region, std::uint32_t rank) {
  if (region.viewers == 0) return 0;
  double total = 0;
  for (std::uint32_t i = 1; i <= region.edges; ++i) total += 1.0 / i;
  return std::llround(static_cast<double>(region.viewers) / total / (rank + 1));
}

}  // namespace

World::World(Scenario scenario) : scenario_(std::move(scenario)) {
  add_nodes();
  const size_t regions = scenario_.regions.size();
  path_table_.assign(regions * regions, scenario_.paths.size());
  for (size_t i = 0; i < scenario_.paths.size(); ++i) {
    const size_t first = region_index(scenario_, scenario_.paths[i].first_region);
    const size_t second = region_index(scenario_, scenario_.paths[i].second_region);
    path_table_[(first * regions) + second] = path_table_[(second * regions) + first] = i;
  }
  for (size_t i = 0; i < scenario_.faults.size(); ++i) {
    add_faults(scenario_.faults[i], random("fault", i));
  }
  std::erase_if(faults_, [this](const Fault& fault) { return fault.begin >= measured_end(); });
  std::ranges::stable_sort(faults_, {}, &Fault::begin);
  for (std::uint32_t id = 0; Fault & fault : faults_) fault.id = id++;
}

void World::add_faults(const FaultSpec& spec, Random draws) {
  const auto add = [&](Fault fault) {
    const auto up_to = [&](Duration most) { return from_ms(draws.between(0, to_ms(most))); };
    const Duration later = up_to(spec.scatter);
    fault.begin += later;
    if (fault.end != kEndOfTime) fault.end += later + up_to(spec.stretch);
    check_target(fault);
    faults_.push_back(std::move(fault));
  };
  const Fault whole = look_up(spec);
  if (spec.node == kBusiestRelay || spec.kind == FaultKind::kSwitch ||
      (is_of_paths(spec.kind) && spec.scatter == Duration{})) {
    add(whole);
    return;
  }
  for (NodeIndex node = 0; node < size(); ++node) {
    if (!whole.nodes[node]) continue;
    Fault own = whole;
    own.node = nodes_[node].name;
    own.target = node;
    own.nodes.assign(size(), false);
    own.nodes[node] = true;
    add(std::move(own));
  }
}

void World::add_nodes() {
  const SourceSpec& spec = scenario_.source;
  NodeSpec source{.name = "source",
                  .role = Role::kSource,
                  .region = region_index(scenario_, spec.region),
                  .lines = spec.lines,
                  .uplink_bps = bps_of(spec.uplink_mbps),
                  .downlink_bps = bps_of(spec.downlink_mbps),
                  .trusted_clock = spec.trusted_clock,
                  .attachment = spec.attachment};
  nodes_.push_back(source);
  source.name = "standby";
  source.encoder = encoders() - 1;
  if (spec.standby) nodes_.push_back(source);

  for (const RegionSpec& region : scenario_.regions) {
    for (std::uint32_t i = 0; i < region.relays; ++i) {
      nodes_.push_back({.name = fmt::format("{}-relay-{}", region.name, i),
                        .role = Role::kRelay,
                        .region = region_index(scenario_, region.name),
                        .lines = region.relay_lines,
                        .uplink_bps = bps_of(region.relay_uplink_mbps),
                        .attachment = region.relay_attachment});
    }
  }
  first_edge_ = size();
  for (const RegionSpec& region : scenario_.regions) {
    for (std::uint32_t i = 0; i < region.edges; ++i) {
      nodes_.push_back({.name = fmt::format("{}-edge-{}", region.name, i),
                        .role = Role::kEdge,
                        .region = region_index(scenario_, region.name),
                        .lines = region.edge_lines,
                        .downlink_bps = bps_of(region.edge_downlink_mbps),
                        .trusted_clock = i < region.trusted_clocks,
                        .behind_nat = region.nat,
                        .attachment = region.edge_attachment,
                        .viewers = zipf_share(region, i)});
    }
  }
  for (NodeIndex edge = first_edge_, end = size(); edge < end; ++edge) {
    const RegionSpec& region = scenario_.regions[nodes_[edge].region];
    if (!region.twins) continue;
    NodeSpec twin = nodes_[edge];
    twin.name = region.name + "-twin" + twin.name.substr(twin.name.rfind('-'));
    twin.viewers = 0;
    twin.twin = edge;
    nodes_[edge].twin = size();
    nodes_.push_back(std::move(twin));
  }
  for (NodeIndex node = 0; node < size(); ++node) nodes_[node].origin = node;
}

std::optional<NodeIndex> World::find(std::string_view name) const {
  const auto found = std::ranges::find(nodes_, name, &NodeSpec::name);
  if (found == nodes_.end()) return std::nullopt;
  return static_cast<NodeIndex>(found - nodes_.begin());
}

std::vector<bool> World::nodes_named(const std::string& name, bool allow_region) const {
  std::vector<bool> named(size());
  const std::uint32_t region = region_index(scenario_, name);
  const bool is_region = allow_region && region < scenario_.regions.size() && !find(name);
  for (NodeIndex i = 0; i < size(); ++i) {
    named[i] = is_region ? nodes_[i].region == region
                         : fnmatch(name.c_str(), nodes_[i].name.c_str(), 0) == 0;
  }
  if (!is_region && std::ranges::count(named, true) == 0) {
    throw ScenarioError(fmt::format("{}: a [[fault]] names `{}`, which is no node{}",
                                    scenario_.name, name, allow_region ? " or region" : ""));
  }
  return named;
}

Fault World::look_up(const FaultSpec& spec) const {
  Fault fault{spec, std::vector<bool>(size()), std::vector<bool>(size())};
  if (spec.node != kBusiestRelay) {
    const bool is_switch = spec.kind == FaultKind::kSwitch;
    fault.nodes = nodes_named(spec.node, is_of_paths(spec.kind) || is_switch);
    if (is_switch) std::fill_n(fault.nodes.begin(), first_edge_, false);
    const auto first = std::ranges::find(fault.nodes, true);
    fault.target = first == fault.nodes.end() ? 0 : first - fault.nodes.begin();
  } else if (nodes_[first_edge_ - 1].role != Role::kRelay) {
    throw ScenarioError(scenario_.name +
                        ": a [[fault]] names the busiest relay, and there is none");
  }
  if (spec.peer == "*") {
    fault.peers = fault.nodes;
    fault.peers.flip();
  } else if (!spec.peer.empty()) {
    fault.peers = nodes_named(spec.peer, is_of_paths(spec.kind));
  }
  return fault;
}

void World::check_target(const Fault& fault) const {
  const auto require = [&](bool holds, std::string_view what) {
    if (holds) return;
    throw ScenarioError(
        fmt::format("{}: `{}` must name {}", scenario_.name, to_string(fault.kind), what));
  };
  const bool aimed = fault.node != kBusiestRelay;
  const NodeSpec& node = nodes_[aimed ? fault.target : first_edge_ - 1];
  if (fault.kind == FaultKind::kStopEncoder || fault.kind == FaultKind::kCutInput) {
    require(node.role == Role::kSource, "a source");
  }
  if (is_of_leg(fault.kind)) {
    const std::vector<LegSpec>& legs = scenario_.source.input.legs;
    require(aimed && fault.leg < legs.size() && legs[fault.leg].source == fault.target &&
                !legs[fault.leg].slate,
            "a source, and one of its legs that is no slate");
  }
  if (is_control(fault.kind)) {
    const auto via = find(fault.via);
    require(via && nodes_[*via].role == Role::kSource, "a source as `via`");
  }
  if (fault.kind == FaultKind::kSwitch)
    require(is_rightful_switch(*this, fault), "a feed, and edges that have a right to it");
  require(fault.adds.empty() || (feed_named(fault.adds) > 0 && encoders() == 1),
          "an [[extra_feed]] with one encoder as `adds`");
  if (fault.kind == FaultKind::kLoseAddress) {
    require(!aimed || node.attachment == Attachment::kTwoAddresses, "a node with two addresses");
  }
  if (fault.kind == FaultKind::kDownload && !fault.peer.empty()) {
    require(std::ranges::count(fault.peers, true) == 1 && !(aimed && fault.peers[fault.target]),
            "one other node as `peer`");
  }
  require(fault.line.value_or(0) < node.lines, "a line that the node has");
}

Fault World::aim(Fault fault, const std::function<std::uint64_t(NodeIndex)>& recent_bytes) const {
  if (fault.node != kBusiestRelay) return fault;
  NodeIndex busiest = first_edge_ - 1;
  for (NodeIndex i = busiest; nodes_[i].role == Role::kRelay; --i) {
    if (recent_bytes(i) >= recent_bytes(busiest)) busiest = i;
  }
  fault.node = nodes_[busiest].name;
  Fault aimed = look_up(fault);
  aimed.id = fault.id;
  return aimed;
}

ClockDraw World::clock(NodeIndex node, std::uint32_t boot) const {
  ClockDraw clock{.disciplined = nodes_[node].trusted_clock || scenario_.clocks.right_dates};
  if (node == 0 && boot == 0) return clock;
  Random draws = random("clock", node, boot);
  clock.oscillator_offset = from_ms(scenario_.clocks.offset_ms.draw(draws));
  clock.drift_ppm = scenario_.clocks.drift_ppm.draw(draws);
  if (!clock.disciplined) clock.date_offset = from_ms(scenario_.clocks.offset_ms.draw(draws));
  return clock;
}

PathDraw World::path(NodeLine from, NodeLine to) const {
  const std::uint32_t from_region = nodes_[from.node].region;
  const std::uint32_t to_region = nodes_[to.node].region;
  const PathSpec& spec =
      scenario_.paths.at(path_table_[(from_region * scenario_.regions.size()) + to_region]);
  Random draws = random("path", std::min(key(from), key(to)), std::max(key(from), key(to)));
  const double round_trip_ms = spec.rtt_ms.draw(draws);
  const double asymmetry = spec.asymmetry.draw(draws);
  const bool forward = from_region == to_region
                           ? from.node < to.node
                           : scenario_.regions[from_region].name == spec.first_region;
  return {.spec = &spec,
          .delay = from_ms(round_trip_ms * (1 + (forward ? asymmetry : -asymmetry)) / 2),
          .loss = spec.loss.draw(draws)};
}

std::string_view World::feed_name(size_t feed) const {
  return feed == 0 ? kMainFeed : scenario_.extra_feeds[feed - 1].name;
}

size_t World::feed_named(std::string_view name) const {
  const auto& extras = scenario_.extra_feeds;
  const auto found = std::ranges::find(extras, name, &ExtraFeedSpec::name);
  return found == extras.end() ? 0 : 1 + (found - extras.begin());
}

bool World::may_have(NodeIndex node, size_t feed) const {
  return feed == 0 || node < first_edge_ ||
         std::ranges::count(scenario_.extra_feeds[feed - 1].regions,
                            scenario_.regions[nodes_[node].region].name) > 0;
}

bool World::has_channel(NodeIndex edge) const {
  return std::ranges::any_of(faults_, [edge](const Fault& fault) {
    return fault.kind == FaultKind::kSwitch && fault.nodes[edge];
  });
}

size_t World::takers(size_t feed) const {
  size_t edges = 0;
  for (const RegionSpec& region : scenario_.regions) {
    if (feed == 0 || std::ranges::count(scenario_.extra_feeds[feed - 1].regions, region.name) > 0)
      edges += size_t{region.edges} * (region.twins ? 2 : 1);
  }
  return edges;
}

std::vector<std::string> World::priority() const {
  std::vector<std::string> names;
  for (size_t feed = 0; feeds() > 1 && feed < feeds(); ++feed) names.emplace_back(feed_name(feed));
  return names;
}

bool World::is_planned(size_t feed, TrueTime time) const {
  const auto plan = std::ranges::find(faults_, feed_name(feed), &Fault::adds);
  return plan == faults_.end() || plan->begin <= time;
}

World World::of_feed(size_t feed) const {
  World part = *this;
  part.feed_ = feed;
  part.scenario_.feed = feed_spec(feed);
  std::erase_if(part.nodes_, [&](const NodeSpec& node) { return !may_have(node.origin, feed); });
  for (NodeSpec& node : part.nodes_) {
    if (node.twin) node.twin = part.own_index(*node.twin);
  }
  part.faults_.clear();
  for (const Fault& fault : faults_) {
    if (auto own = part.own_fault(fault)) part.faults_.push_back(std::move(*own));
  }
  return part;
}

std::optional<NodeIndex> World::own_index(NodeIndex origin) const {
  const auto found = std::ranges::lower_bound(nodes_, origin, {}, &NodeSpec::origin);
  if (found == nodes_.end() || found->origin != origin) return std::nullopt;
  return static_cast<NodeIndex>(found - nodes_.begin());
}

std::optional<Fault> World::own_fault(Fault fault) const {
  if (fault.kind == FaultKind::kSwitch) return std::nullopt;
  if (!fault.feed.empty() && fault.feed != feed_name(feed_)) return std::nullopt;
  if (feed_ == 0) return fault;
  if (is_control(fault.kind) && fault.kind != FaultKind::kRevoke) return std::nullopt;
  for (std::vector<bool>* named : {&fault.nodes, &fault.peers}) {
    for (NodeIndex node = 0; node < size(); ++node) (*named)[node] = (*named)[nodes_[node].origin];
    named->resize(size());
  }
  fault.target = std::ranges::find(fault.nodes, true) - fault.nodes.begin();
  return fault.target < size() ? std::optional(fault) : std::nullopt;
}

std::vector<NodeLine> World::contacts(NodeIndex node) const {
  std::optional<NodeIndex> only;
  const auto relays = std::ranges::count(nodes_, Role::kRelay, &NodeSpec::role);
  if (scenario_.network.join_one_relay && node >= first_edge_ && relays > 0) {
    only = first_edge_ - 1 - random("contact", node).below(relays);
  }
  std::vector<NodeLine> contacts;
  for (NodeIndex server = 0; server < first_edge_; ++server) {
    if (server == node || server != only.value_or(server)) continue;
    for (Line line = 0; line < nodes_[server].lines; ++line) contacts.push_back({server, line});
  }
  return contacts;
}

NodeSettings World::settings(NodeIndex node,
                             const std::function<Address(NodeLine)>& address_of) const {
  const NodeSpec& spec = nodes_[node];
  NodeSettings settings;
  settings.region = scenario_.regions[spec.region].name;
  for (const NodeLine contact : contacts(node)) settings.join.push_back(address_of(contact));
  if (spec.attachment == Attachment::kForwarded) settings.public_address = address_of({node});
  if (spec.uplink_bps) settings.uplink_bps = *spec.uplink_bps * spec.lines;
  if (spec.downlink_bps) settings.downlink_bps = *spec.downlink_bps * spec.lines;
  if (spec.lines > 1) {
    settings.lines.clear();
    for (Line line = 0; line < spec.lines; ++line) {
      settings.lines.push_back(
          {.name = fmt::format("line-{}", line),
           .uplink_bps = spec.uplink_bps,
           .downlink_bps = spec.downlink_bps,
           .address = spec.behind_nat ? std::nullopt : std::optional(address_of({node, line}))});
    }
  }
  if (spec.twin) settings.site = nodes_[std::min(node, *spec.twin)].name;
  settings.trusted_clock = spec.trusted_clock;
  return settings;
}

std::vector<FeedSettings> World::feed_settings(NodeIndex node) const {
  const Role role = nodes_[node].role;
  std::vector<FeedSettings> own;
  for (size_t feed = 0; feed < (role == Role::kRelay ? 1 : feeds()); ++feed) {
    if (!may_have(node, feed)) continue;
    own.push_back({.name = std::string(feed == 0 ? "" : feed_name(feed)),
                   .latency = scenario_.latency,
                   .standby = role == Role::kSource && node > 0});
  }
  return own;
}

Credentials World::credentials(NodeIndex node, UtcTime date) const {
  return admit(authority(), node, secret("key", node), date - kYear, date + kYear);
}

Credentials World::admit(const Authority& by, NodeIndex node, const SecretSeed& node_secret,
                         UtcTime issued, UtcTime expires) const {
  const NodeSpec& spec = nodes_[node];
  if (spec.role != Role::kSource || feeds() == 1) {
    return by.admit(spec.name, spec.role, node_secret, issued, expires);
  }
  std::vector<std::string> names{by.feed};
  for (const ExtraFeedSpec& feed : scenario_.extra_feeds) names.push_back(feed.name);
  return by.admit_source(spec.name, names, node_secret, issued, expires);
}

RightsFile World::rights(const Authority& by, UtcTime date) const {
  Rights rights{.grants = {{by.feed, {std::string(kEvery)}}}};
  for (NodeIndex node = 0; node < size(); ++node) {
    const NodeSpec& spec = nodes_[node];
    if (spec.twin > node) rights.sites.push_back({spec.name, {spec.name, nodes_[*spec.twin].name}});
    if (spec.trusted_clock && spec.role != Role::kSource) {
      rights.trusted_clocks.push_back({spec.name, scenario_.regions[spec.region].name});
    }
  }
  if (feeds() == 1 && rights.sites.empty() && rights.trusted_clocks.empty()) return {};
  const size_t first_region = rights.sites.size();
  // A region's edges have the same rights, so the table treats them as one site.
  for (const RegionSpec& region : scenario_.regions) rights.sites.push_back({region.name});
  for (NodeIndex edge = first_edge_; edge < size(); ++edge) {
    rights.sites[first_region + nodes_[edge].region].nodes.push_back(nodes_[edge].name);
  }
  for (const ExtraFeedSpec& feed : scenario_.extra_feeds)
    rights.grants.push_back({feed.name, feed.regions});
  return RightsFile::sign(rights, by, date);
}

ControlRecord World::order(const Fault& control, bool begins, UtcTime date) const {
  switch (control.kind) {
    case FaultKind::kPin:
      return {.kind = RecordKind::kPin,
              .subject = control.node,
              .in_force = begins,
              .argument = control.peer};
    case FaultKind::kBan:
      return {.kind = RecordKind::kBan, .subject = control.node, .in_force = begins};
    case FaultKind::kLatency:
      return {.kind = RecordKind::kLatency, .in_force = begins, .latency = control.latency};
    case FaultKind::kOffAir:
      return {.kind = RecordKind::kOffAir, .in_force = begins};
    default:
      return ControlRecord::revocation(authority(), control.node, date);
  }
}

SecretSeed World::secret(std::string_view purpose, std::uint64_t first,
                         std::uint64_t second) const {
  return digest_of(encode(random(purpose, first, second).next()));
}

Random World::random(std::string_view purpose, std::uint64_t first, std::uint64_t second) const {
  return Random(mix(mix(mix(scenario_.seed + stable_hash(purpose)) + first) + second));
}

}  // namespace lockstep::lab
