#include "lab/intruders/cluster.h"

#include <fmt/format.h>

#include <numeric>

#include "core/feed/messages.h"

namespace lockstep::test {

VirtualNode::VirtualNode(TestNetwork& test_network, const Address& own_address,
                         const Credentials& credentials, NodeSettings settings,
                         const FeedSettings& feed)
    : TestNode(test_network, own_address,
               {std::move(settings),
                credentials,
                digest_of(encode(test_network.random.next())),
                {feed}}) {}

LocalTime VirtualNode::read_input(LocalTime now) {
  if (!encoding || certificate().role != Role::kSource) return kNever;
  while (now >= started + encoder_.time()) {
    const Bytes frame = encoder_.next_frame();
    encoded.insert(digest_of(frame));
    node.feed()->input().handle_bytes(now, now, frame);
  }
  return started + encoder_.time();
}

void VirtualNode::play(const std::string& /*feed*/, const FramePtr& frame) {
  const Duration offset =
      network.now.time_since_epoch() - (frame->capture + frame->latency).time_since_epoch();
  // The first frame may have fallen due while the clock was locking, and then leaves a little late.
  if (played.size() < 2) first_offset_ = offset;
  most_moved = std::max(most_moved, abs(offset - first_offset_));
  played.push_back({frame->number, frame->latency, digest_of(frame->bytes)});
}

Tap::Face::Face(TestNetwork& test_network, const End& as, const End& to, Face& other)
    : LinkHost(test_network, as.credentials),
      stands_for_(as.address),
      listener_(to.credentials.certificate.id()),
      other_(other) {
  dialling = {to.address};
}

void Tap::Face::say(ByteView message) { links.send(network.now, listener_, message); }

void Tap::Face::handle_message(LocalTime /*now*/, LocalTime /*arrived*/, const Peer& /*from*/,
                               Path /*path*/, ByteView message) {
  Bytes copy(message.begin(), message.end());
  if (other_.rewrite) other_.rewrite(copy);
  if (!copy.empty()) other_.say(copy);
}

Tap::Tap(TestNetwork& network, const End& upper, const End& lower)
    : as_upper(network, upper, lower, as_lower), as_lower(network, lower, upper, as_upper) {}

void Tap::reroute(Datagram& datagram) const {
  for (const Face* face : {&as_upper, &as_lower}) {
    if (datagram.from == face->address) {
      datagram.from = face->stands_for_;
      datagram.delay = {};
      return;
    }
    if (datagram.to == face->stands_for_ && datagram.from == face->other_.stands_for_) {
      datagram.to = face->address;
      return;
    }
  }
}

Cluster::Cluster(size_t edge_count, std::uint64_t seed)
    : network(seed),
      source(add("source", Role::kSource, {})),
      north(add("north", Role::kRelay, {.join = {source.address}})),
      south(add("south", Role::kRelay, {.join = {source.address}})) {
  while (edges.size() < edge_count) {
    edges.push_back(&add(fmt::format("edge-{}", edges.size()), Role::kEdge,
                         {.join = {north.address, south.address}}));
  }
  network.tamper = [this](Datagram& datagram) {
    if (tamper && !tamper(datagram)) return false;
    for (const Tap& one : taps) one.reroute(datagram);
    return true;
  };
}

VirtualNode& Cluster::add(const std::string& name, Role role, NodeSettings settings,
                          const FeedSettings& feed) {
  if (settings.region.empty()) settings.region = "region";
  return nodes.emplace_back(network, network.new_address(), test_credentials(name, role),
                            std::move(settings), feed);
}

void Cluster::restart(VirtualNode& node, NodeSettings settings, const FeedSettings& feed) {
  const Address address = node.address;
  const Credentials credentials = node.node.links().credentials();
  settings.region = node.status().region;
  std::destroy_at(&node);
  std::construct_at(&node, network, address, credentials, std::move(settings), feed);
}

Tap& Cluster::tap(VirtualNode& upper, VirtualNode& lower) {
  return taps.emplace_back(network, Tap::End{upper.node.links().credentials(), upper.address},
                           Tap::End{lower.node.links().credentials(), lower.address});
}

void Cluster::order(const ControlRecord& record) { source.control.issue(network.now, record); }

void Cluster::state(const Rights& rights) {
  filed = RightsFile::sign(rights, test_authority(), kTestDate, filed.as_previous());
  source.control.file(network.now, filed);
}

bool Cluster::output_is_genuine() const {
  return std::ranges::all_of(edges, [this](const VirtualNode* edge) {
    using Played = VirtualNode::Played;
    return std::ranges::adjacent_find(edge->played, std::greater_equal(), &Played::number) ==
               edge->played.end() &&
           std::ranges::all_of(edge->played, [this](const Played& frame) {
             return source.encoded.contains(frame.digest);
           });
  });
}

void nak_everything(Bytes& message) {
  if (static_cast<FeedMessage>(message[0]) != FeedMessage::kOrder) return;
  std::optional<Order> order = decode_body<Order>(ByteView(message).subspan(1));
  if (!order || order->reports.empty()) return;
  const LossReport honest = order->reports.back();
  std::vector<Seq> all(4000);
  const Seq end = unwrap(honest.to, kFirstCount);
  std::iota(all.begin(), all.end(), end - all.size());
  order->reports = report_losses(honest.stream, all, end);
  message = encode_message(FeedMessage::kOrder, *order);
}

void alter_frames(Bytes& message) {
  if (static_cast<FeedMessage>(message[0]) == FeedMessage::kData && message.size() > 200) {
    message[150] ^= 1U;
  }
}

}  // namespace lockstep::test
