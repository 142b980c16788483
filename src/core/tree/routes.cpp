#include "core/tree/routes.h"

namespace lockstep {
namespace {

constexpr size_t kLongestWay = kMaxDepth + 1;
constexpr size_t kMaxRoutes = 20'000;
constexpr Duration kForgetAfter = 30s;
/// Well within that, a node that has had no answer says again who it is.
constexpr Duration kSurelyKnown = 10s;

/// A signed epoch bears its own signatures, and matters most when its sender and the leader
/// disagree on who leads.
bool proves_itself(ByteView message) {
  return static_cast<TreeMessage>(message[0]) == TreeMessage::kShow;
}

}  // namespace

Routes::Routes(TreeContext& context, const Directory& directory, RoutedListener& listener)
    : context_(context), directory_(directory), listener_(listener) {}

std::optional<NodeId> Routes::parent() const { return context_.parent; }

const Certificate* Routes::leader() const {
  return context_.feed.has_epoch() ? &context_.feed.signed_epoch().epoch_start.body.source
                                   : nullptr;
}

const std::vector<Router::Server>& Routes::servers() const { return directory_.servers(); }

FeedTime Routes::feed_now(LocalTime now) const {
  return context_.feed.beacon().time + (now - context_.feed.beacon_rose_at());
}

RouteSealer* Routes::sealer_for_leader() {
  const Certificate* source = leader();
  if (source == nullptr) return nullptr;
  // Stamps of different timelines do not compare.
  if (const TimelineId timeline = context_.feed.signed_epoch().timeline();
      std::exchange(timeline_, timeline) != timeline) {
    to_leader_.reset();
    routes_.clear();
  }
  const Credentials& own = context_.links.credentials();
  if (!to_leader_ || !to_leader_->joins(own.certificate, *source)) {
    to_leader_.emplace(own, *source);
    answered_ = {0, kLongAgo};
  }
  return &*to_leader_;
}

void Routes::send_to_source(LocalTime now, ByteView message) {
  if (context_.leading)
    return listener_.handle_from_node(now, {context_.self, context_.role}, message);
  if (const std::optional<NodeId> next = parent()) send_to_source_by(now, *next, message);
}

void Routes::send_to_source_by(LocalTime now, NodeId server, ByteView message) {
  RouteSealer* sealer = sealer_for_leader();
  if (sealer == nullptr) return;
  UpHead head{.seal = sealer->seal(Direction::kToSource, feed_now(now), message),
              .is_aside = server != parent()};
  if (!proves_itself(message) && (answered_.first != context_.feed.signed_epoch().epoch() ||
                                  now > answered_.second + kSurelyKnown)) {
    head.certificate = context_.links.credentials().certificate;
  }
  context_.links.send(now, server, encode_message(TreeMessage::kUp, head), message);
}

void Routes::send_from_source(LocalTime now, NodeId to, ByteView message) {
  if (to == context_.self) return listener_.handle_from_source(now, message);
  const auto found = routes_.find(to);
  if (found == routes_.end() || found->second.way.empty() || !context_.leading) return;
  Route& route = found->second;
  // A node that has been answered stops saying who it is, so the route must last.
  route.used_at = now;
  pass_down(now, {route.way, route.sealer.seal(Direction::kFromSource, feed_now(now), message)},
            message);
}

const Certificate* Routes::certificate_of(NodeId node) const {
  const auto found = routes_.find(node);
  return found != routes_.end() ? &found->second.sealer.other() : nullptr;
}

void Routes::prepare(RouteSealer sealer) {
  const NodeId node = sealer.other().id();
  if (prepared_.size() < kMaxRoutes) prepared_.insert_or_assign(node, std::move(sealer));
}

const RouteSealer* Routes::prepared_for(const Certificate& certificate) const {
  const auto found = prepared_.find(certificate.id());
  return found != prepared_.end() && found->second.other() == certificate ? &found->second
                                                                          : nullptr;
}

bool Routes::is_admitted(const Certificate& certificate) const {
  if (certificate.role == Role::kSource) return is_source_of_feed(certificate, context_.links);
  return !context_.links.is_revoked(certificate) &&
         (prepared_for(certificate) != nullptr ||
          certificate.is_signed_by(credentials().authority));
}

void Routes::handle_up(LocalTime now, const Peer& from, ByteView body) {
  ByteView message = body;
  std::optional<UpHead> read = take_body<UpHead>(message);
  if (!read) return;
  UpHead& head = *read;
  const bool is_edge = from.role() == Role::kEdge;
  if (message.empty() ||
      message.size() >
          (proves_itself(message) && !head.certificate ? kShownEpochBytes : kRoutedMessageBytes) ||
      !context_.is_server() || head.way.size() >= (is_edge ? 1 : kLongestWay)) {
    return;
  }
  const Allowance fresh{is_edge ? RateLimit(10ms, 100) : RateLimit(100us, 2000)};
  Allowance& allowance = allowances_.try_emplace(from.id, fresh).first->second;
  allowance.used_at = now;
  if (!allowance.messages.allow(now)) return;

  if (head.way.empty()) head.address = from.address;
  head.way.push_back(from.id);
  // Every relay checks, so that no honest one is ever charged for another's forgeries.
  if (head.certificate) {
    // Only a check that fails is paid for.
    RateLimit charged = allowance.forgeries;
    if (!charged.allow(now)) return;
    if (head.certificate->id() != head.way.front() || !is_admitted(*head.certificate)) {
      allowance.forgeries = charged;
      return;
    }
  }
  if (context_.leading) {
    deliver_up(now, std::move(head), message, allowance);
  } else if (const std::optional<NodeId> next = parent()) {
    context_.links.send(now, *next, encode_message(TreeMessage::kUp, head), message);
  }
}

void Routes::deliver_up(LocalTime now, UpHead head, ByteView message, Allowance& allowance) {
  const NodeId id = head.way.front();
  if (id == context_.self || sealer_for_leader() == nullptr) return;
  if (proves_itself(message)) {
    if (allowance.shown_epochs.allow(now)) listener_.handle_from_node(now, {}, message);
    return;
  }
  const Credentials& own = context_.links.credentials();
  auto found = routes_.find(id);
  const Certificate* sender = found != routes_.end() ? &found->second.sealer.other() : nullptr;
  if (head.certificate && (sender == nullptr || head.certificate->issued > sender->issued)) {
    sender = &*head.certificate;
  }
  if (sender == nullptr || context_.links.is_revoked(*sender)) return;
  if (found == routes_.end() || !found->second.sealer.joins(own.certificate, *sender)) {
    if (routes_.size() >= kMaxRoutes) return;
    const RouteSealer* ready = prepared_for(*sender);
    if (ready == nullptr || !ready->joins(own.certificate, *sender)) {
      // Kept for when the route has been forgotten, or this source has lost the lead and regained
      // it.
      ready = &prepared_.insert_or_assign(id, RouteSealer(own, *sender)).first->second;
      ++keys_made_late_;
    }
    found = routes_.insert_or_assign(id, Route{.sealer = *ready, .used_at = now}).first;
  }
  Route& route = found->second;
  if (!route.sealer.accept(Direction::kToSource, feed_now(now), head.seal, message)) return;
  if (!head.is_aside || route.way.empty()) route.way = std::move(head.way);
  route.used_at = now;
  if (route.messages.allow(now)) {
    listener_.handle_from_node(
        now, {id, route.sealer.other().role, head.address.value_or(Address{})}, message);
  }
}

void Routes::handle_down(LocalTime now, const Peer& from, ByteView body) {
  ByteView message = body;
  std::optional<DownHead> read = take_body<DownHead>(message);
  if (!read) return;
  DownHead& head = *read;
  if (message.empty() || from.role() == Role::kEdge || head.way.size() >= kLongestWay) return;
  if (!head.way.empty()) {
    if (context_.is_server()) pass_down(now, std::move(head), message);
    return;
  }
  RouteSealer* sealer = sealer_for_leader();
  if (sealer == nullptr ||
      !sealer->accept(Direction::kFromSource, feed_now(now), head.seal, message))
    return;
  answered_ = {context_.feed.signed_epoch().epoch(), now};
  listener_.handle_from_source(now, message);
}

void Routes::pass_down(LocalTime now, DownHead head, ByteView message) {
  const NodeId next = head.way.back();
  head.way.pop_back();
  const Bytes encoded = encode_message(TreeMessage::kDown, head);
  context_.routed_bytes += wire_bytes(encoded.size() + message.size());
  context_.links.send(now, next, encoded, message);
}

void Routes::forget_old(LocalTime now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kForgetAfter;
  const auto is_old = [&](const auto& entry) { return now > entry.second.used_at + kForgetAfter; };
  std::erase_if(routes_, is_old);
  std::erase_if(allowances_, is_old);
}

}  // namespace lockstep
