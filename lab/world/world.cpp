#include "lab/world/world.h"

#include <fmt/format.h>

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
  for (const FaultSpec& spec : scenario_.faults) {
    Fault fault = look_up(spec);
    if (spec.begin < measured_end()) faults_.push_back(std::move(fault));
  }
}

void World::add_nodes() {
  const SourceSpec& spec = scenario_.source;
  NodeSpec source{.name = "source",
                  .role = Role::kSource,
                  .region = region_index(scenario_, spec.region),
                  .uplink_bps = bps_of(spec.uplink_mbps),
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
                        .downlink_bps = bps_of(region.edge_downlink_mbps),
                        .trusted_clock = i < region.trusted_clocks,
                        .behind_nat = region.nat,
                        .attachment = region.edge_attachment,
                        .viewers = zipf_share(region, i)});
    }
  }
}

std::optional<NodeIndex> World::find(std::string_view name) const {
  const auto found = std::ranges::find(nodes_, name, &NodeSpec::name);
  if (found == nodes_.end()) return std::nullopt;
  return static_cast<NodeIndex>(found - nodes_.begin());
}

std::vector<bool> World::nodes_named(const std::string& name, bool allow_region) const {
  std::vector<bool> named(size());
  const std::uint32_t region = region_index(scenario_, name);
  if (const auto node = find(name)) {
    named[*node] = true;
  } else if (allow_region && region < scenario_.regions.size()) {
    for (NodeIndex i = 0; i < size(); ++i) named[i] = nodes_[i].region == region;
  } else {
    throw ScenarioError(fmt::format("{}: a [[fault]] names `{}`, which is no node{}",
                                    scenario_.name, name, allow_region ? " or region" : ""));
  }
  return named;
}

Fault World::look_up(const FaultSpec& spec) const {
  Fault fault{spec, std::vector<bool>(size()), std::vector<bool>(size())};
  if (spec.node != kBusiestRelay) {
    fault.nodes = nodes_named(spec.node, !spec.peer.empty() && !is_control(spec.kind));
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
    fault.peers = nodes_named(spec.peer, !is_control(spec.kind));
  }
  const bool of_input = spec.kind == FaultKind::kStopEncoder || spec.kind == FaultKind::kCutInput;
  if (of_input && (spec.node == kBusiestRelay || nodes_[fault.target].role != Role::kSource)) {
    throw ScenarioError(
        fmt::format("{}: `{}` must name a source", scenario_.name, to_string(spec.kind)));
  }
  if (const auto via = find(spec.via);
      is_control(spec.kind) && (!via || nodes_[*via].role != Role::kSource)) {
    throw ScenarioError(fmt::format("{}: `via` must name a source", scenario_.name));
  }
  if (spec.kind == FaultKind::kLoseAddress && spec.node != kBusiestRelay &&
      nodes_[fault.target].attachment != Attachment::kTwoAddresses) {
    throw ScenarioError(
        fmt::format("{}: `lose_address` must name a node with two addresses", scenario_.name));
  }
  return fault;
}

Fault World::aim(Fault fault, const std::function<std::uint64_t(NodeIndex)>& recent_bytes) const {
  if (fault.node != kBusiestRelay) return fault;
  NodeIndex busiest = first_edge_ - 1;
  for (NodeIndex i = busiest; nodes_[i].role == Role::kRelay; --i) {
    if (recent_bytes(i) >= recent_bytes(busiest)) busiest = i;
  }
  fault.node = nodes_[busiest].name;
  return look_up(fault);
}

ClockDraw World::clock(NodeIndex node, std::uint32_t boot) const {
  ClockDraw clock{.disciplined = nodes_[node].trusted_clock};
  if (node == 0 && boot == 0) return clock;
  Random draws = random("clock", node, boot);
  clock.oscillator_offset = from_ms(scenario_.clocks.offset_ms.draw(draws));
  clock.drift_ppm = scenario_.clocks.drift_ppm.draw(draws);
  if (!clock.disciplined) clock.date_offset = from_ms(scenario_.clocks.offset_ms.draw(draws));
  return clock;
}

PathDraw World::path(NodeIndex from, NodeIndex to) const {
  const std::uint32_t from_region = nodes_[from].region;
  const std::uint32_t to_region = nodes_[to].region;
  const PathSpec& spec =
      scenario_.paths.at(path_table_[(from_region * scenario_.regions.size()) + to_region]);
  Random draws = random("path", std::min(from, to), std::max(from, to));
  const double round_trip_ms = spec.rtt_ms.draw(draws);
  const double asymmetry = spec.asymmetry.draw(draws);
  const bool forward = from_region == to_region
                           ? from < to
                           : scenario_.regions[from_region].name == spec.first_region;
  return {.spec = &spec,
          .delay = from_ms(round_trip_ms * (1 + (forward ? asymmetry : -asymmetry)) / 2),
          .loss = spec.loss.draw(draws)};
}

std::vector<NodeIndex> World::contacts(NodeIndex node) const {
  std::vector<NodeIndex> contacts;
  for (NodeIndex i = 0; i < first_edge_; ++i) {
    if (i != node) contacts.push_back(i);
  }
  if (scenario_.network.join_one_relay && node >= first_edge_) {
    const auto relays = std::ranges::count(nodes_, Role::kRelay, &NodeSpec::role);
    if (relays > 0) return {contacts[first_edge_ - 1 - random("contact", node).below(relays)]};
  }
  return contacts;
}

NodeSettings World::settings(NodeIndex node,
                             const std::function<Address(NodeIndex)>& address_of) const {
  const NodeSpec& spec = nodes_[node];
  NodeSettings settings;
  settings.region = scenario_.regions[spec.region].name;
  for (const NodeIndex contact : contacts(node)) settings.join.push_back(address_of(contact));
  if (spec.attachment == Attachment::kForwarded) settings.public_address = address_of(node);
  settings.uplink_bps = spec.uplink_bps;
  settings.downlink_bps = spec.downlink_bps;
  settings.trusted_clock = spec.trusted_clock;
  settings.latency = scenario_.latency;
  settings.standby = spec.role == Role::kSource && node > 0;
  return settings;
}

Credentials World::credentials(NodeIndex node, UtcTime date) const {
  return authority().admit(nodes_[node].name, nodes_[node].role, secret("key", node), date - kYear,
                           date + kYear);
}

ControlRecord World::order(const Fault& control, bool begins, UtcTime date) const {
  switch (control.kind) {
    case FaultKind::kPin:
      return {.kind = RecordKind::kPin,
              .subject = control.node,
              .in_force = begins,
              .relay = control.peer};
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
