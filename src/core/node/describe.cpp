#include "core/node/describe.h"

#include "core/node/troubles.h"

namespace lockstep {
namespace {

NodeState state_of(LocalTime now, const NodeParts& parts) {
  const Feed& feed = parts.context.feed;
  if (parts.fanout.draining()) return NodeState::kDraining;
  if (parts.context.duty == Duty::kIdle && parts.context.is_server()) return NodeState::kIdle;
  if (parts.playout != nullptr && parts.playout->is_predecessor_playing(now))
    return NodeState::kLive;
  if (!feed.has_epoch() || (!parts.context.leading && parts.puller.main() == nullptr)) {
    return NodeState::kStarting;
  }
  // A leader signs no beacon while it checks its clock.
  const bool is_heard = parts.context.leading || now < feed.beacon_rose_at() + 1s;
  const bool is_playing =
      parts.playout != nullptr && parts.playout->has_played() && !parts.playout->stalled();
  if (is_playing) return NodeState::kLive;
  if (!is_heard) return NodeState::kStalled;
  if (feed.beacon().input == InputState::kOffAir) return NodeState::kOffAir;
  if (parts.source != nullptr && !parts.context.leading) return NodeState::kStandby;
  if (feed.beacon().input == InputState::kNoInput) return NodeState::kNoInput;
  if (feed.beacon().leave == Leave::kStalled) return NodeState::kStalled;
  if (parts.playout == nullptr) return NodeState::kLive;
  return parts.playout->has_played() ? NodeState::kStalled : NodeState::kStarting;
}

std::optional<PathStatus> path_to(const Supplier* server) {
  if (server == nullptr) return std::nullopt;
  return PathStatus{server->name, server->meter.round_trip(), static_cast<float>(server->loss())};
}

void describe_suppliers(LocalTime now, const NodeParts& parts, NodeStatus& status) {
  for (const Rung& rung : parts.puller.plan()) {
    const Supplier& supplier = *rung.supplier;
    status.suppliers.push_back({*path_to(&supplier),
                                parts.context.links.lines().at(supplier.path.line).name,
                                static_cast<float>(rung.terms.stripe.share()),
                                static_cast<float>(supplier.arrivals.rate().bps(now))});
  }
  if (const Supplier* main = parts.puller.main()) {
    status.feed_age = main->offer.age + main->transit(now);
    status.lowest_latency = parts.puller.lowest_latency(now);
  }
}

void describe_children(const NodeParts& parts, NodeStatus& status) {
  for (const Child* child : parts.fanout.subscribers()) {
    const Peer* peer = parts.context.links.find(child->path().peer);
    // A child that takes the feed over two lines is listed once.
    if (peer == nullptr ||
        (!status.children.empty() && status.children.back().name == peer->name()))
      continue;
    status.children.push_back({peer->name(), child->terms().round_trip,
                               static_cast<float>(child->terms().loss_percent) / 100});
  }
  std::ranges::sort(status.children, {}, &PathStatus::name);
  for (const Seating& seats : parts.fanout.seats()) {
    const std::optional<std::uint32_t> room = seats.room_for_orphans();
    if (parts.context.is_server() && room) {
      status.spare_children = status.spare_children.value_or(0) + *room;
    }
  }
}

}  // namespace

NodeStatus describe(LocalTime now, const NodeParts& parts) {
  const TreeContext& context = parts.context;
  const Certificate& certificate = context.links.credentials().certificate;
  NodeStatus status{.feed = context.links.feed(),
                    .name = certificate.name,
                    .region = context.region,
                    .role = context.role,
                    .state = state_of(now, parts),
                    .key_issued = certificate.issued,
                    .key_expires = certificate.expires,
                    .parent = path_to(parts.puller.main()),
                    .backup = path_to(parts.puller.backup()),
                    .survives_parent_death = survives_parent_death(now, parts),
                    .failovers = parts.puller.failovers(),
                    .symbols_sent = parts.fanout.counters().symbols,
                    .repairs_sent = parts.fanout.counters().repairs,
                    .traffic = context.links.counters(),
                    .lines = describe_lines(now, context.links),
                    .duplicate = context.links.duplicate(now),
                    .clock = context.clock.status(now)};

  if (context.feed.has_epoch()) {
    const Beacon& beacon = context.feed.beacon();
    status.epoch = beacon.epoch;
    status.latency = beacon.latency;
    status.may_be_apart = beacon.may_be_apart;
    status.led_until = {beacon.time, context.feed.signed_epoch().timeline()};
    status.leads = context.leading;
    status.packet_bytes =
        wire_bytes(kParityHeadBytes + context.feed.signed_epoch().epoch_start.body.symbol_bytes);
    status.feed_bps = beacon.input == InputState::kReceiving ? beacon.bits_per_second : 0;
    if (context.clock.has_mapping()) {
      status.date = UtcTime{context.clock.to_feed(now).time_since_epoch() + beacon.utc_offset};
      status.date_offset = beacon.utc_offset;
      status.timeline = context.feed.signed_epoch().timeline();
    }
  }
  describe_suppliers(now, parts, status);
  describe_children(parts, status);
  if (parts.playout != nullptr) {
    status.frames_output = parts.playout->counters().output;
    status.frames_missed = parts.playout->counters().missed;
    status.stalls = parts.playout->counters().stalls;
    status.time_to_spare = parts.playout->time_to_spare();
  }
  if (parts.source != nullptr) status.input = parts.source->input_status(now);
  if (parts.source != nullptr && !context.leading)
    status.why_cold = why_cold(parts.source->standing(now));
  return status;
}

}  // namespace lockstep
