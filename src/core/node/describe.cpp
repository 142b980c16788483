#include "core/node/describe.h"

#include "core/node/troubles.h"

namespace lockstep {
namespace {

NodeState state_of(LocalTime now, const NodeParts& parts) {
  const Beacon* beacon = parts.context.feed.beacon();
  if (parts.downstream.children().draining()) return NodeState::kDraining;
  if (beacon == nullptr || (!parts.context.leading && parts.upstream.parent() == nullptr)) {
    return NodeState::kStarting;
  }
  const bool is_heard = now < parts.context.feed.beacon_rose_at() + 1s;
  const bool is_playing =
      parts.playout != nullptr && parts.playout->has_played() && !parts.playout->stalled();
  if (is_playing) return NodeState::kLive;
  if (!is_heard) return NodeState::kStalled;
  if (beacon->input == InputState::kOffAir) return NodeState::kOffAir;
  if (parts.source != nullptr && !parts.context.leading) return NodeState::kStandby;
  if (beacon->input == InputState::kNoInput) return NodeState::kNoInput;
  if (parts.playout == nullptr) return NodeState::kLive;
  return parts.playout->has_played() ? NodeState::kStalled : NodeState::kStarting;
}

std::optional<PathStatus> path_to(const Candidate* server) {
  if (server == nullptr) return std::nullopt;
  return PathStatus{server->name, server->path.round_trip(), static_cast<float>(server->loss())};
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
                    .key_expires = certificate.expires,
                    .parent = path_to(parts.upstream.parent()),
                    .standby = path_to(parts.upstream.standby()),
                    .survives_parent_death = survives_parent_death(parts),
                    .failovers = parts.upstream.failovers(),
                    .symbols_sent = parts.downstream.counters().symbols,
                    .repairs_sent = parts.downstream.counters().repairs,
                    .traffic = context.links.counters(),
                    .clock = context.clock.status(now)};

  if (const Beacon* beacon = context.feed.beacon()) {
    status.epoch = beacon->epoch;
    status.latency = beacon->latency;
    status.packet_bytes =
        wire_bytes(kParityHeadBytes + context.feed.record()->charter.body.symbol_bytes);
    status.feed_bps = beacon->input == InputState::kReceiving ? beacon->bits_per_second : 0;
    if (context.clock.has_mapping()) {
      status.date = UtcTime{context.clock.to_feed(now).time_since_epoch() + beacon->utc_offset};
    }
  }
  if (const Candidate* parent = parts.upstream.parent()) {
    status.lowest_latency = parent->offer.age + parent->path.slow_transit() + kLeastSlack;
  }
  for (const Child* child : parts.downstream.children().served()) {
    if (const Peer* peer = context.links.find(child->id)) {
      status.children.push_back({peer->name(), child->link.service().terms.round_trip,
                                 static_cast<float>(child->steady_loss)});
    }
  }
  std::ranges::sort(status.children, {}, &PathStatus::name);
  if (context.is_server() && context.uplink_bps) {
    status.spare_children = parts.downstream.children().capacity().spare(Role::kEdge);
  }
  if (parts.playout != nullptr) {
    status.frames_output = parts.playout->counters().output;
    status.frames_missed = parts.playout->counters().missed;
    status.stalls = parts.playout->counters().stalls;
    status.time_to_spare = parts.playout->time_to_spare();
  }
  if (parts.source != nullptr) status.input = parts.source->input().status(now);
  return status;
}

}  // namespace lockstep
