#include "lab/sim/network.h"

#include <algorithm>
#include <map>

namespace lockstep::lab {
namespace {

constexpr std::uint16_t kPort = 7000;
// An address ends in its line and face, the node's index and a count of its moves.
constexpr size_t kFace = 12;
constexpr unsigned kLineShift = 2;
constexpr size_t kIndexHigh = 13;
constexpr size_t kIndexLow = 14;
constexpr size_t kMoves = 15;

Duration least_delay_of(const World& world) {
  std::map<std::string_view, size_t> nodes_in;
  for (const NodeSpec& node : world.nodes()) ++nodes_in[world.scenario().regions[node.region].name];
  Duration least = 100ms;
  for (const PathSpec& path : world.scenario().paths) {
    const size_t needed = path.first_region == path.second_region ? 2 : 1;
    if (std::min(nodes_in[path.first_region], nodes_in[path.second_region]) < needed) continue;
    const double uneven = std::max(std::abs(path.asymmetry.low), std::abs(path.asymmetry.high));
    least = std::min(least, from_ms(path.rtt_ms.low * (1 - uneven) / 2));
  }
  for (const Fault& fault : world.faults()) {
    if (fault.kind == FaultKind::kReroute) least += std::min(fault.add, Duration{});
  }
  return std::max(least, kShortestPath);
}

}  // namespace

Network::Network(const World& world)
    : world_(world), least_delay_(least_delay_of(world)), inboxes_(world.size()) {
  const Address base = world.scenario().network.ipv6 ? *Address::parse("[2001:db8::1]:7000")
                                                     : Address::v4(0x0a000001, kPort);
  for (NodeIndex node = 0; node < world.size(); ++node) {
    Address& address = addresses_.emplace_back(base);
    address.ip[kIndexHigh] = node >> 8U;
    address.ip[kIndexLow] = node & 0xffU;
  }
}

Address Network::address_of(NodeLine end, Face face) const {
  Address address = addresses_[end.node];
  address.ip[kFace] |= static_cast<unsigned>(face) | (unsigned{end.line} << kLineShift);
  return address;
}

Face Network::face_of(const Address& address) { return static_cast<Face>(address.ip[kFace] & 1U); }

std::optional<NodeLine> Network::owner_of(const Address& address) const {
  const NodeIndex node = (NodeIndex{address.ip[kIndexHigh]} << 8U) | address.ip[kIndexLow];
  const Line line = (address.ip[kFace] >> kLineShift) & 1U;
  if (node >= world_.size() || line >= world_.nodes()[node].lines) return std::nullopt;
  return NodeLine{node, line};
}

void Network::change_port(NodeIndex node) { ++addresses_[node].port; }

void Network::change_host(NodeIndex node) { ++addresses_[node].ip[kMoves]; }

}  // namespace lockstep::lab
