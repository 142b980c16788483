#include "core/link/link_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/link/message_type.h"

namespace lockstep {
namespace {

constexpr size_t kMaxLinks = 8192;
constexpr Duration kSilenceLimit = 30s;

NodeId id_of(const wire::Hello& hello) {
  const NodeId id = hello.certificate.id();
  return hello.visitor ? NodeId{mix(~static_cast<std::uint64_t>(id))} : id;
}

}  // namespace

LinkTable::Installed LinkTable::install(LocalTime now, LinkAgreement agreement, bool confirmed,
                                        bool replaces_broken) {
  const wire::Hello& hello = agreement.hello;
  const NodeId id = id_of(hello);
  Link* link = find(id);
  if (link != nullptr &&
      (link->peer.boot != hello.boot || link->peer.role() != hello.certificate.role)) {
    if (agreement.started < link->introduced && confirmed) return {};
    if (std::exchange(displaced_, {id, link->peer.boot}) == std::pair(id, hello.boot)) {
      endpoint_.warn(now, "duplicate_node",
                     fmt::format("the machines at {} and {} both use the key of {}",
                                 link->peer.address.to_string(), agreement.address.to_string(),
                                 link->peer.name()),
                     agreement.address);
    }
    remove(now, *std::exchange(link, nullptr));
  }
  const bool is_new = link == nullptr;
  if (is_new) link = (links_[id] = std::make_unique<Link>(endpoint_, id, agreement)).get();
  if (is_new || replaces_broken || now > link->peer.last_heard + 1s)
    move(now, *link, agreement.address);
  return {&link->add_session(now, std::move(agreement), confirmed, replaces_broken), is_new};
}

LinkListener* LinkTable::listener_of(const Link& link) const {
  return link.visitor ? visitor_listener_ : &listener_;
}

void LinkTable::announce(LocalTime now, const Link& link) {
  if (LinkListener* listener = listener_of(link)) listener->peer_up(now, link.peer);
}

void LinkTable::handle_data(LocalTime now, LocalTime arrived, const Address& from,
                            MutableBytes datagram) {
  LinkCounters& counters = endpoint_.counters;
  if (datagram.size() <= kSealBytes) {
    ++counters.dropped_malformed;
    return;
  }
  wire::DataHeader header;
  std::memcpy(&header, datagram.data(), sizeof header);
  const wire::Index index = header.header.index();
  const auto named = endpoint_.indexes.find(index);
  if (named == endpoint_.indexes.end() || named->second == nullptr) {
    ++counters.dropped_stale;
    if (named != endpoint_.indexes.end()) return;  // Its finish is still on the way.
    endpoint_.answer_stranger(now, from,
                              encode(wire::Header(wire::PacketType::kUnknownSession, index)));
    return;
  }
  Session& session = *named->second;
  if (!session.window.is_new(header.counter)) {
    ++counters.dropped_replayed;
    return;
  }
  if (!session.opener.open(header.counter, datagram.subspan(sizeof header))) {
    ++counters.dropped_forged;
    return;
  }
  const bool newest = session.window.is_newest(header.counter);
  session.window.record(header.counter);
  Link& link = session.link;
  link.hear(now, session);

  const ByteView message = datagram.subspan(sizeof header, datagram.size() - kSealBytes);
  const bool is_echo = channel_of(message[0]) == Channel::kLink;
  if (is_echo) handle_echo(now, session, message);
  request_ = {&session, from, message.size()};
  if (LinkListener* listener = listener_of(link); listener != nullptr && !is_echo) {
    listener->handle_message(now, arrived, link.peer, message);
  }
  // A challenge is an answer too, and an unproved address gets only one.
  const bool is_unanswered = std::exchange(request_, std::nullopt).has_value();
  if (from != link.peer.address && newest && is_unanswered && message.size() >= wire::kEchoBytes) {
    link.challenge(now, session, from);
  }
}

bool LinkTable::answer(ByteView message) {
  if (!request_ || message.size() > request_->bytes) return false;
  const Request request = *std::exchange(request_, std::nullopt);
  return request.session->link.seal(*request.session, request.from, message, {});
}

void LinkTable::handle_echo(LocalTime now, Session& session, ByteView message) {
  const std::optional<wire::Echo> echo = decode<wire::Echo>(message);
  if (!echo) return;
  Link& link = session.link;
  if (echo->type == wire::MessageType::kPing) {
    link.pong(session, echo->token);
  } else if (const std::optional<Address> proved = link.take_proof(echo->token)) {
    move(now, link, *proved);
  }
}

void LinkTable::move(LocalTime now, Link& link, const Address& address) {
  unlist_address(link);
  link.move_to(now, address);
  if (!link.visitor) by_address_[address] = &link;
}

void LinkTable::unlist_address(const Link& link) {
  if (find(link.peer.address) == &link) by_address_.erase(link.peer.address);
}

void LinkTable::remove(LocalTime now, const Link& link) {
  const NodeId id = link.peer.id;
  LinkListener* listener = listener_of(link);
  unlist_address(link);
  // The peer stays readable during the call, but can no longer be found.
  const auto removed = links_.extract(id);
  if (listener != nullptr) listener->peer_down(now, id);
}

void LinkTable::sweep(LocalTime now) {
  const std::vector<Link*> links = all();
  std::vector<RunningDate> dates;
  for (const Link* link : links) {
    if (link->host_date && !link->visitor) dates.push_back(*link->host_date);
  }
  endpoint_.admission.set_peer_dates(std::move(dates));

  for (Link* link : links) {
    const Peer& peer = link->peer;
    const auto objection = endpoint_.admission.objection(now, peer.certificate);
    if (objection) {
      endpoint_.warn(
          now, "link_ended",
          fmt::format("ended the link to {} because {}", peer.name(), explain(*objection)),
          peer.address);
    }
    if (objection || now > peer.last_heard + kSilenceLimit || !link->prune(now)) remove(now, *link);
  }
}

Link* LinkTable::find(const Address& address) const {
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? nullptr : found->second;
}

std::vector<Link*> LinkTable::all() const {
  std::vector<Link*> links;
  links.reserve(links_.size());
  for (const auto& [id, link] : links_) links.push_back(link.get());
  std::ranges::sort(links, {}, [](const Link* link) { return link->peer.id; });
  return links;
}

bool LinkTable::has_room() const { return links_.size() < kMaxLinks; }

}  // namespace lockstep
