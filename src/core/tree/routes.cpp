#include "core/tree/routes.h"

namespace lockstep {
namespace {

constexpr auto kMaxHops = static_cast<std::uint8_t>(kMaxDepth + 1);
constexpr size_t kMaxRoutes = 20'000;
constexpr unsigned kMaxMessagesPerSecond = 100;
constexpr Duration kForgetAfter = 30s;

}  // namespace

Routes::Routes(TreeContext& context, const Directory& directory, RoutedListener& listener)
    : context_(context), directory_(directory), listener_(listener) {}

std::optional<NodeId> Routes::parent() const { return context_.parent; }

const Certificate* Routes::leader() const {
  const FeedRecord* record = context_.feed.record();
  return record != nullptr ? &record->charter.body.source : nullptr;
}

const std::vector<Router::Server>& Routes::servers() const { return directory_.servers(); }

void Routes::send_to_source(LocalTime now, ByteView message) {
  pass_up(now, kMaxHops, {context_.self, context_.role}, message);
}

void Routes::send_from_source(LocalTime now, NodeId to, ByteView message) {
  pass_down(now, kMaxHops, to, message);
}

void Routes::handle_up(LocalTime now, const Peer& from, ByteView body) {
  Reader reader(body);
  const auto hops_left = reader.take<std::uint8_t>();
  // A node's own messages name nobody; only servers may speak for others.
  const auto named = reader.take<std::optional<Sender>>();
  if (!reader.ok() || reader.rest().empty() || reader.rest().size() > kRoutedMessageBytes ||
      !context_.is_server() || (named && from.role() == Role::kEdge)) {
    return;
  }
  const Sender sender = named.value_or(Sender{from.id, from.role(), from.address});
  if (sender.id == context_.self ||
      (routes_.size() >= kMaxRoutes && !routes_.contains(sender.id))) {
    return;
  }
  Route& route = routes_[sender.id];
  if (now >= route.second_ends) route = {.second_ends = now + 1s};
  route.via = from.id;
  route.used_at = now;
  if (++route.messages <= kMaxMessagesPerSecond) {
    pass_up(now, std::min(hops_left, kMaxHops), sender, reader.rest());
  }
}

void Routes::pass_up(LocalTime now, std::uint8_t hops_left, const Sender& sender,
                     ByteView message) {
  if (context_.leading) {
    listener_.handle_from_node(now, sender, message);
  } else if (const auto next = parent(); next && hops_left-- > 0) {
    const auto named = sender.id == context_.self ? std::nullopt : std::optional(sender);
    context_.links.send(now, *next, encode(TreeMessage::kUp, hops_left, named), message);
  }
}

void Routes::handle_down(LocalTime now, const Peer& from, ByteView body) {
  Reader reader(body);
  const auto hops_left = reader.take<std::uint8_t>();
  const auto to = reader.take<NodeId>();
  if (reader.ok() && !reader.rest().empty() && from.role() != Role::kEdge) {
    pass_down(now, std::min(hops_left, kMaxHops), to, reader.rest());
  }
}

void Routes::pass_down(LocalTime now, std::uint8_t hops_left, NodeId to, ByteView message) {
  if (to == context_.self) {
    listener_.handle_from_source(now, message);
  } else if (const auto route = routes_.find(to); route != routes_.end() && hops_left-- > 0) {
    context_.links.send(now, route->second.via, encode(TreeMessage::kDown, hops_left, to), message);
  }
}

void Routes::forget_old(LocalTime now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kForgetAfter;
  std::erase_if(routes_,
                [&](const auto& entry) { return now > entry.second.used_at + kForgetAfter; });
}

}  // namespace lockstep
