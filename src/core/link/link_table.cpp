#include "core/link/link_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/link/message_type.h"

namespace lockstep {
namespace {

constexpr size_t kMaxLinks = 8192;
constexpr Duration kSilenceLimit = 30s;
constexpr Duration kTendingInterval = 20ms;
constexpr size_t kMaxDisplacedBoots = 8;
/// Longer than an idle link is silent. After it, a second host with the key takes the place.
constexpr Duration kPlaceKept = 7s;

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
  std::vector<std::uint64_t> displaced;
  bool came_back = false;
  if (link != nullptr &&
      (link->peer.boot != hello.boot || link->peer.role() != hello.certificate.role ||
       link->peer.lines != hello.lines)) {
    if (agreement.started < link->introduced && confirmed) return {};
    displaced = std::move(link->displaced_boots);
    came_back = std::erase(displaced, hello.boot) > 0 && agreement.started > link->introduced;
    if (displaced.size() == kMaxDisplacedBoots) displaced.erase(displaced.begin());
    displaced.push_back(link->peer.boot);
    remove(now, *std::exchange(link, nullptr));
  }
  const bool is_new = link == nullptr;
  if (is_new) {
    link = (links_[id] = std::make_unique<Link>(endpoint_, id, agreement)).get();
    link->displaced_boots = std::move(displaced);
    link->has_duplicates = came_back && !link->visitor;
  }
  if (link->paths().size() > 1) with_choice_[id] = link;
  PathState& path = *link->find(agreement.path_to(id));
  const bool starts_afresh = is_new || replaces_broken || now > link->peer.last_heard + 1s;
  if (starts_afresh || !path.works(now)) move(now, *link, path, agreement.from.address);
  if (starts_afresh) link->set_main(path);
  return {&link->add_session(now, std::move(agreement), confirmed, replaces_broken), is_new};
}

LinkListener* LinkTable::listener_of(const Link& link) const {
  return link.visitor ? visitor_listener_ : &listener_;
}

void LinkTable::announce(LocalTime now, const Link& link) {
  if (LinkListener* listener = listener_of(link)) listener->peer_up(now, link.peer);
}

void LinkTable::handle_data(LocalTime now, LocalTime arrived, const Remote& from,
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
  Link& link = session.link;
  PathState* path = link.find({link.peer.id, from.line, header.counter.sender_line()});
  if (path == nullptr || header.counter.receiver_line() != from.line) {
    ++counters.dropped_stale;
    return;
  }
  ReplayWindow& window = session.counts_of(path->id).received;
  const std::uint32_t number = header.counter.number();
  if (!window.is_new(number)) {
    ++counters.dropped_replayed;
    return;
  }
  if (!session.opener.open(header.counter.word, datagram.subspan(sizeof header))) {
    ++counters.dropped_forged;
    return;
  }
  const bool newest = window.is_newest(number);
  window.note_seen(number);
  link.hear(now, session);

  const ByteView message = datagram.subspan(sizeof header, datagram.size() - kSealBytes);
  if (channel_of(message[0]) == Channel::kLink) {
    // A challenge is an answer too, and an unproved address gets only one.
    if (handle_link_message(now, session, *path, from.address, message)) return;
  } else if (LinkListener* listener = listener_of(link)) {
    listener->handle_message(now, arrived, link.peer, path->id, message);
  }
  if (from.address != path->address.proved() && newest && message.size() >= wire::kEchoBytes) {
    link.challenge(now, session, *path, from.address);
  }
}

bool LinkTable::handle_link_message(LocalTime now, Session& session, PathState& path,
                                    const Address& from, ByteView message) {
  using enum wire::MessageType;
  Link& link = session.link;
  switch (wire::MessageType{message[0]}) {
    case kPing:
    case kPong:
      if (const auto echo = decode<wire::Echo>(message)) {
        return handle_echo(now, session, path, from, *echo);
      }
      break;
    case kDuplicate:
      if (link.peer.role() != Role::kEdge && !link.visitor) {
        endpoint_.note_duplicate(now, Duplicate::kRefused);
      }
      break;
    case kCheck:
      if (const auto check = decode<wire::Check>(message)) {
        link.reply(session, path.id, encode(wire::Check{kChecked, check->sent}));
      }
      break;
    case kChecked:
      if (const auto check = decode<wire::Check>(message)) {
        path.checks.note_answer(now, check->sent);
        LineCounters& line = endpoint_.counters.lines[path.id.line];
        if (!line.is_answered(now)) line.answered_since = now;
        line.answered_at = now;
      }
      break;
    case kAskAddresses:
      link.reply(session, path.id, encode(kAddresses, endpoint_.line_addresses()));
      break;
    case kAddresses:
      if (const auto addresses = decode<wire::LineAddresses>(message.subspan(1))) {
        link.claimed_addresses = *addresses;
      }
      break;
  }
  return false;
}

bool LinkTable::handle_echo(LocalTime now, Session& session, PathState& path, const Address& from,
                            const wire::Echo& echo) {
  if (echo.type == wire::MessageType::kPong) {
    if (const auto proved = path.address.take_proof(echo.token)) {
      move(now, session.link, path, *proved);
    }
    return false;
  }
  // A path must be able to open while all others are dead, so its first pong goes by itself.
  session.link.seal(session, path.id, path.address.proved().value_or(from),
                    encode(wire::Echo{wire::MessageType::kPong, echo.token}));
  return !path.is_open();
}

void LinkTable::move(LocalTime now, Link& link, PathState& path, const Address& address) {
  const std::optional<Address> left = path.address.proved();
  link.move(now, path, address);
  if (link.visitor) return;
  const auto still_there = [&](const PathState& other) { return other.address.proved() == left; };
  if (left && std::ranges::none_of(link.paths(), still_there)) unlist(link, *left);
  by_address_[address] = &link;
}

void LinkTable::unlist(const Link& link, const Address& address) {
  if (find(address) == &link) by_address_.erase(address);
}

void LinkTable::remove(LocalTime now, Link& link) {
  const NodeId id = link.peer.id;
  LinkListener* listener = listener_of(link);
  for (const PathState& path : link.paths()) {
    if (const std::optional<Address>& address = path.address.proved()) unlist(link, *address);
  }
  with_choice_.erase(id);
  // The peer stays readable during the call, but can no longer be found.
  const auto removed = links_.extract(id);
  last_found_ = nullptr;
  if (listener != nullptr) listener->peer_down(now, id);
}

void LinkTable::advance(LocalTime now) {
  if (now < next_wake()) return;
  next_tending_ = now + kTendingInterval;
  for (const auto& [id, link] : with_choice_) link->tend_paths(now);
}

void LinkTable::sweep(LocalTime now) {
  const std::vector<Link*> links = all();
  std::vector<RunningDate> dates;
  for (const Link* link : links) {
    if (link->host_date && !link->visitor) dates.push_back(*link->host_date);
  }
  endpoint_.admission.set_peer_dates(now, std::move(dates));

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

std::optional<wire::Reason> LinkTable::objection(LocalTime now, const wire::Hello& hello,
                                                 const Address& from) {
  if (links_.size() >= kMaxLinks) return wire::Reason::kFull;
  // A restart must take its node's place at once, so any new boot does. But two hosts would then
  // take turns for ever, so the first to come back keeps the place for as long as it is heard.
  Link* link = find(id_of(hello));
  if (link == nullptr || !link->has_duplicates || now > link->peer.last_heard + kPlaceKept ||
      hello.boot == link->peer.boot || std::ranges::count(link->displaced_boots, hello.boot) == 0) {
    return std::nullopt;
  }
  endpoint_.warn(now, "duplicate_node",
                 fmt::format("the hosts at {} and {} both use the key of {}; the second is refused",
                             link->peer.address.to_string(), from.to_string(), link->peer.name()),
                 from);
  link->send(now, encode(wire::MessageType::kDuplicate), {});
  return wire::Reason::kDuplicate;
}

}  // namespace lockstep
