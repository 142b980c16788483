#include "lab/world/port.h"

#include <algorithm>
#include <utility>

namespace lockstep::lab {
namespace {

constexpr Duration kReorderHold = 10ms;
constexpr Duration kNatTimeout = 30s;

}  // namespace

Bursts::Bursts(const std::optional<BurstSpec>& spec, Random random)
    : spec_(spec.value_or(BurstSpec{})), random_(random) {
  if (spec) begin_ = kNodesStart + from_seconds(random_.exponential(to_seconds(spec_.mean_gap)));
}

double Bursts::loss_at(TrueTime now) {
  while (now >= begin_ + spec_.length) {
    begin_ += spec_.length + from_seconds(random_.exponential(to_seconds(spec_.mean_gap)));
  }
  return now >= begin_ ? spec_.loss : 0;
}

std::vector<std::pair<TrueTime, TrueTime>> Bursts::blackouts_until(TrueTime end) {
  std::vector<std::pair<TrueTime, TrueTime>> blackouts;
  while (spec_.loss >= 1 && begin_ < end) {
    loss_at(blackouts.emplace_back(begin_, begin_ + spec_.length).second);
  }
  return blackouts;
}

std::array<Bursts, 3> bursts_on_path(const World& world, NodeLine from, NodeLine to) {
  const auto of_end = [&](NodeLine end) {
    const RegionSpec& region = world.scenario().regions[world.nodes()[end.node].region];
    return Bursts(region.node_burst, world.random("node bursts", world.key(end)));
  };
  const PathSpec& spec = *world.path(from, to).spec;
  const auto key_of = [&](NodeLine end) -> std::uint64_t {
    return spec.one_cable ? world.nodes()[end.node].region : world.key(end);
  };
  const Random of_pair = world.random("bursts", std::min(key_of(from), key_of(to)),
                                      std::max(key_of(from), key_of(to)));
  return {Bursts(spec.burst, of_pair), of_end(from), of_end(to)};
}

Port::Port(const World& world, NodeIndex node)
    : world_(&world),
      node_(node),
      header_bytes_(world.scenario().network.ipv6 ? kIpUdpBytes : kIpv4UdpBytes),
      measured_end_(world.measured_end()),
      lines_(world.nodes()[node].lines),
      route_places_(lines_.size() * world.size() * kMostLines) {}

void Port::add_fault(const Fault& fault) {
  const bool ours = fault.nodes[node_] || fault.peers[node_];
  if (!ours && fault.kind != FaultKind::kIsolate && fault.kind != FaultKind::kDeafen) return;
  faults_.push_back(fault);
  next_change_ = kNodesStart;
}

std::uint32_t& Port::route_place(Line line, NodeLine to) {
  return route_places_[(((size_t{line} * kMostLines) + to.line) * world_->size()) + to.node];
}

Port::Route& Port::route_to(Line line, NodeLine to) {
  std::uint32_t& place = route_place(line, to);
  if (place == 0) {
    const NodeLine from{node_, line};
    apply_faults(routes_.emplace_back(
        Route{.line = line,
              .to = to.node,
              .path = world_->path(from, to),
              .random = world_->random("packets", world_->key(from), world_->key(to)),
              .bursts = bursts_on_path(*world_, from, to)}));
    place = routes_.size();
  }
  return routes_[place - 1];
}

void Port::follow_faults(TrueTime now) {
  faults_applied_at_ = now;
  next_change_ = kEndOfTime;
  isolated_ = false;
  for (const Fault& fault : faults_) {
    if (now < fault.end) {
      next_change_ = std::min(next_change_, now < fault.begin ? fault.begin : fault.end);
    }
    if (!fault.nodes[node_] || now < fault.begin) continue;
    if (fault.kind == FaultKind::kNewPort || fault.kind == FaultKind::kNewAddress) {
      nat_reset_ = std::max(nat_reset_, now < fault.end ? fault.begin : fault.end);
    }
    isolated_ = isolated_ || (fault.kind == FaultKind::kIsolate && now < fault.end);
  }
  std::erase_if(faults_, [now](const Fault& fault) { return fault.end <= now; });
  for (size_t line = 0; line < lines_.size(); ++line) follow_line_faults(line);
  for (Route& route : routes_) apply_faults(route);
}

void Port::follow_line_faults(Line line) {
  LineState& state = lines_[line];
  state.down = false;
  state.meters.clear();
  const Fault* narrowest = nullptr;
  for (const Fault& fault : faults_) {
    if (!fault.covers(faults_applied_at_) || !fault.hits({node_, line})) continue;
    state.down = state.down || fault.kind == FaultKind::kLineDown;
    if (fault.kind != FaultKind::kThrottle) continue;
    if (narrowest == nullptr || fault.limit.mbps.low < narrowest->limit.mbps.low) {
      narrowest = &fault;
    }
    std::vector<ThrottleLoad>& loads = counters_.throttles;
    const auto known = std::ranges::find_if(loads, [&](const ThrottleLoad& load) {
      return load.fault_id == fault.id && load.line == line;
    });
    state.meters.push_back(known - loads.begin());
    if (known == loads.end()) loads.push_back({.fault_id = fault.id, .line = line});
  }
  limit(line, true, narrowest);
  limit(line, false, narrowest);
}

/// The narrower of the throttle and the stated cap is the one that holds.
void Port::limit(Line line, bool inward, const Fault* throttle) {
  Direction& direction = inward ? lines_[line].in : lines_[line].out;
  const NodeSpec& node = world_->nodes()[node_];
  const std::optional<double> cap = inward ? node.downlink_bps : node.uplink_bps;
  const bool throttled = throttle != nullptr && (!cap || throttle->limit.mbps.low * 1e6 <= *cap);
  const auto id = throttled ? std::optional(throttle->id) : std::nullopt;
  if (std::exchange(direction.throttle, id) == id && direction.flood) return;
  if (direction.flood) {
    direction.flood->add(faults_applied_at_, 0,
                         (inward ? counters_.pressure_in : counters_.pressure_out).at(line));
  }
  const auto set = [&](const LineLimit& limit, TrueTime begin, Random walk) {
    const LineRate rate(limit, begin, walk);
    direction.queue.set_limit(limit, rate);
    direction.flood.emplace(rate, faults_applied_at_, measured_end_);
  };
  if (throttled) {
    set(throttle->limit, throttle->begin,
        world_->random("rate", throttle->id, (line * 2U) + (inward ? 1 : 0)));
  } else if (cap) {
    set({.mbps = {*cap / 1e6, *cap / 1e6}}, kNodesStart, Random(0));
  } else {
    direction.queue.lift_limit();
    direction.flood.reset();
  }
}

void Port::apply_faults(Route& route) const {
  const bool between_edges = std::min(node_, route.to) >= world_->first_edge();
  bool blocked = isolated_ || lines_[route.line].down ||
                 (between_edges && !world_->scenario().network.edges_reach_edges);
  route.loss = route.path.loss;
  route.delay = route.path.delay;
  route.largest_ip_bytes = SIZE_MAX;
  for (const Fault& fault : faults_) {
    if (!fault.covers(faults_applied_at_)) continue;
    const bool joins = fault.joins(node_, route.to);
    blocked = blocked || (fault.kind == FaultKind::kIsolate && fault.nodes[route.to]) ||
              (fault.kind == FaultKind::kMute && fault.nodes[node_]) ||
              (fault.kind == FaultKind::kDeafen && fault.nodes[route.to]) ||
              (fault.kind == FaultKind::kCut && joins);
    if (fault.kind == FaultKind::kDegrade && joins) route.loss = fault.loss;
    if (fault.kind == FaultKind::kDropLarge && joins) route.largest_ip_bytes = fault.bytes;
    if (fault.kind == FaultKind::kReroute && fault.runs_from(node_, route.to)) {
      route.delay = std::max(route.delay + fault.add, Duration{});
    }
  }
  route.delay = std::max(route.delay, kShortestPath);
  if (blocked) route.loss = 1;
}

Passage Port::send(TrueTime now, NodeIndex to, size_t size, Faces faces) {
  if (now >= next_change_) follow_faults(now);
  const size_t ip_bytes = size + header_bytes_;
  LineState& line = lines_[faces.from_line];
  const std::optional<TrueTime> departure = line.out.queue.pass(now, ip_bytes);
  if (line.out.flood)
    line.out.flood->add(now, ip_bytes, counters_.pressure_out.at(faces.from_line));
  counters_.bytes_sent += ip_bytes;
  if (is_measured(now)) {
    counters_.measured_bytes_sent += ip_bytes;
    ++counters_.measured_packets_sent;
    if (!departure) ++counters_.dropped_by_uplink;
    for (const size_t meter : line.meters) {
      counters_.throttles[meter].out.add(now, ip_bytes, !departure);
    }
  }
  Route& route = route_to(faces.from_line, {to, faces.to_line});
  if (faces.from == Face::kUsual || world_->nodes()[node_].behind_nat)
    route.last_sent.at(static_cast<size_t>(faces.to)) = now;
  if (!departure || ip_bytes > route.largest_ip_bytes) return {};
  return travel(route, *departure, size);
}

std::optional<TrueTime> Port::send_other(TrueTime now, Line line, std::optional<NodeLine> to,
                                         size_t ip_bytes) {
  if (now >= next_change_) follow_faults(now);
  const std::optional<TrueTime> departure = lines_[line].out.queue.pass(now, ip_bytes);
  if (!departure || isolated_ || lines_[line].down) return std::nullopt;
  if (!to) return departure;
  const Passage passage = travel(route_to(line, *to), *departure, 0);
  return passage.copies > 0 ? std::optional(passage.arrival) : std::nullopt;
}

Passage Port::travel(Route& route, TrueTime departure, size_t size) {
  double loss = route.loss;
  for (Bursts& bursts : route.bursts) loss = std::max(loss, bursts.loss_at(departure));
  Random& random = route.random;
  if (random.chance(loss)) return {};

  const PathSpec& spec = *route.path.spec;
  const TrueTime unhindered = departure + route.delay + from_ms(random.exponential(spec.jitter_ms));
  route.last_arrival = std::max(route.last_arrival, unhindered);
  Passage passage{.copies = 1, .arrival = route.last_arrival};
  if (spec.reorder > 0 && random.chance(spec.reorder)) passage.arrival += kReorderHold;
  if (spec.duplicate > 0 && random.chance(spec.duplicate)) passage.copies = 2;
  if (spec.corrupt > 0 && size > 0 && random.chance(spec.corrupt)) {
    passage.flipped_bit = random.below(size * 8);
  }
  return passage;
}

std::optional<TrueTime> Port::receive(TrueTime now, NodeIndex from, size_t size, Faces faces) {
  if (now >= next_change_) follow_faults(now);
  LineState& line = lines_[faces.to_line];
  if (isolated_ || line.down) return std::nullopt;
  const NodeSpec& spec = world_->nodes()[node_];
  if (spec.behind_nat || (spec.attachment == Attachment::kForwarded && faces.to == Face::kUsual)) {
    const std::uint32_t place = route_place(faces.to_line, {from, faces.from_line});
    if (place == 0 || routes_[place - 1].last_sent.at(static_cast<size_t>(faces.from)) <
                          std::max(nat_reset_, now - kNatTimeout)) {
      return std::nullopt;
    }
  }
  const size_t ip_bytes = size + header_bytes_;
  const std::optional<TrueTime> through = line.in.queue.pass(now, ip_bytes);
  if (line.in.flood) line.in.flood->add(now, ip_bytes, counters_.pressure_in.at(faces.to_line));
  if (is_measured(now)) {
    if (through) counters_.measured_bytes_received.at(faces.to_line) += ip_bytes;
    if (through && from >= world_->first_edge()) counters_.measured_bytes_from_edges += ip_bytes;
    for (const size_t meter : line.meters)
      counters_.throttles[meter].in.add(now, ip_bytes, !through);
  }
  return through;
}

std::optional<TrueTime> Port::receive_other(TrueTime now, Line line, size_t ip_bytes) {
  if (now >= next_change_) follow_faults(now);
  if (isolated_ || lines_[line].down) return std::nullopt;
  return lines_[line].in.queue.pass(now, ip_bytes);
}

}  // namespace lockstep::lab
