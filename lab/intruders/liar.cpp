#include "lab/intruders/liar.h"

#include <fmt/format.h>

#include "core/base/ensure.h"
#include "core/tree/routes.h"

namespace lockstep::test {
namespace {

constexpr Duration kStep = 100ms;
constexpr Duration kMostMoved = 1ms;

/// The head and the message of a kUp that its sender wrote itself.
std::optional<std::pair<UpHead, Bytes>> own_routed(ByteView message) {
  if (static_cast<TreeMessage>(message[0]) != TreeMessage::kUp) return std::nullopt;
  ByteView rest = message.subspan(1);
  const std::optional<UpHead> head = take_body<UpHead>(rest);
  if (!head || !head->way.empty() || rest.empty()) return std::nullopt;
  return std::pair(*head, Bytes(rest.begin(), rest.end()));
}

}  // namespace

Liar::Liar(Cluster& cluster, VirtualNode& self, NodeId victim)
    : cluster_(cluster),
      self_(self),
      victim_(victim),
      sealer_(self.node.links().credentials(), cluster.source.certificate()) {
  for (VirtualNode& other : cluster.nodes) {
    if (&other == &self) continue;
    Tap& tap = cluster.tap(self, other);
    Listener& listener = listeners_.emplace_back(Listener{&tap.as_upper});
    tap.as_upper.rewrite = [this, &listener](Bytes& message) { rewrite(listener, message); };
    tap.as_lower.rewrite = [this](const Bytes& message) { overheard_[message[0]] = message; };
  }
}

void Liar::tell_for(Duration span, std::vector<Lie> lies, Habit habit) {
  lies_ = std::move(lies);
  habit_ = habit;
  for (Listener& listener : listeners_) listener = {listener.face, {}, cluster_.network.now};
  for (const LocalTime end = cluster_.network.now + span; cluster_.network.now < end;) {
    cluster_.network.run_for(std::min(span, kStep));
    for (Listener& listener : listeners_) {
      if (cluster_.network.now >= listener.told_at + std::min(span, 3 * kStep)) make_up(listener);
    }
  }
  lies_.clear();
}

void Liar::rewrite(Listener& listener, Bytes& message) {
  overheard_[message[0]] = message;
  if (auto routed = own_routed(message)) {
    auto& [head, inner] = *routed;
    overheard_[inner[0]] = inner;
    stamp_ = head.seal.stamp;
    if (!lies_.empty() && lies_[0].is_routed) alter(listener, inner);
    head.seal = sealer_.seal(Direction::kToSource, stamp_, inner);
    message = encode_message(TreeMessage::kUp, head);
    Writer(message).raw(inner);
  }
  if (!lies_.empty() && !lies_[0].is_routed) alter(listener, message);
}

bool Liar::alter(Listener& listener, Bytes& message) {
  if (message[0] != lies_[0].type) return false;
  const double chance = habit_ == Habit::kAlways ? 1 : habit_ == Habit::kNowAndThen ? 0.1 : 0;
  if (!listener.first.empty() && !cluster_.network.random.chance(chance)) return false;
  if (listener.first.empty()) listener.first = message;
  listener.told_at = cluster_.network.now;
  const size_t room = std::max(message.size(), kSafeMessageBytes);
  for (const Lie& lie : lies_) tell(lie, message, listener.first, victim_);
  message.resize(std::min(message.size(), lies_[0].is_routed ? kRoutedMessageBytes : room));
  return true;
}

void Liar::make_up(Listener& listener) {
  Bytes message = overheard_.try_emplace(lies_[0].type, Bytes{lies_[0].type}).first->second;
  if (!alter(listener, message)) return;
  if (lies_[0].is_routed) {
    const UpHead head{.certificate = self_.certificate(),
                      .seal = sealer_.seal(Direction::kToSource, stamp_, message)};
    const Bytes before = encode_message(TreeMessage::kUp, head);
    message.insert(message.begin(), before.begin(), before.end());
  }
  listener.face->say(message);
}

LiarsCluster::LiarsCluster(Place place, std::uint64_t seed) : cluster(0, seed) {
  const NodeSettings of_relay{.join = {cluster.source.address}};
  const std::array relays{&cluster.north, &cluster.south,
                          &cluster.add("east", Role::kRelay, of_relay),
                          &cluster.add("west", Role::kRelay, of_relay)};
  NodeSettings of_edge;
  for (const VirtualNode* relay : relays) of_edge.join.push_back(relay->address);
  for (const char* name : {"near-0", "near-1", "near-2", "far"}) {
    if (cluster.edges.size() == 3) of_edge.region = "far";
    cluster.edges.push_back(&cluster.add(name, Role::kEdge, of_edge));
  }

  std::map<std::pair<Address, Address>, Duration> delays;
  for (const VirtualNode* edge : cluster.edges) {
    for (int rank = 0; rank < std::ssize(relays); ++rank) {
      delays[std::minmax(edge->address, relays.at(rank)->address)] =
          5ms + (25ms * (edge == cluster.edges.back() ? 3 - rank : rank));
    }
  }
  cluster.tamper = [delays](Datagram& datagram) {
    const auto found = delays.find(std::minmax(datagram.from, datagram.to));
    if (found != delays.end()) datagram.delay = found->second;
    return true;
  };

  VirtualNode& self = *std::array{cluster.edges[0], relays[0], relays[1], relays[3], relays[1]}.at(
      static_cast<size_t>(place));
  dishonest_ = &self;
  liar.emplace(cluster, self, node_id("near-1"));
  cluster.network.run_for(10s);
  cluster.network.loss = 0.02;
  cluster.network.run_for(3s);
  ensure(cluster.edges[1]->parent() == "north" && cluster.edges[3]->parent() == "west" &&
             harm().empty(),
         "each edge plays from its nearest relay before the lies begin");
  for (VirtualNode& node : cluster.nodes) node.events.clear();
  if (place == Place::kSuccessor) cluster.north.frozen_until = cluster.network.now + 1h;
}

void LiarsCluster::settle() { cluster.network.run_for(1500ms); }

std::string LiarsCluster::harm() const {
  std::string found = cluster.output_is_genuine() ? "" : "a wrong frame; ";
  for (const VirtualNode* edge : cluster.edges) {
    if (edge == dishonest_) continue;
    const NodeStatus status = edge->status();
    if (status.frames_missed + status.stalls > 0 || status.state != NodeState::kLive) {
      found += fmt::format("{} missed {} frames and stalled {} times; ", status.name,
                           status.frames_missed, status.stalls);
    }
    if (edge->most_moved > kMostMoved) {
      found += fmt::format("{} moved by {:.1f} ms; ", status.name, to_ms(edge->most_moved));
    }
  }
  return found;
}

std::string LiarsCluster::logs() const {
  std::string text;
  for (const VirtualNode& node : cluster.nodes) {
    text += fmt::format("{}:\n{}", node.status().name, node.log());
  }
  return text;
}

}  // namespace lockstep::test
