#include "core/link/link_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/host_name.h"
#include "core/crypto/record.h"
#include "core/link/message_type.h"
#include "core/link/opening.h"

namespace lockstep {
namespace {

constexpr size_t kMaxLinks = 8192;
/// Of one operator's key. A visit that has ended says nothing, and stays until kSilenceLimit.
constexpr size_t kMostVisits = 256;
constexpr Duration kSilenceLimit = 30s;
constexpr Duration kTendingInterval = 20ms;
/// Longer than an idle link is silent. After it, a second host with the key takes the place.
constexpr Duration kPlaceKept = 7s;
/// By how much a host's last packets may trail the hello of its next boot.
constexpr Duration kLongestJourney = 2s;

NodeId id_of(const wire::Hello& hello) {
  const NodeId id = hello.certificate.id();
  if (!hello.visitor) return id;
  // An operator's commands run side by side, and each must get its own answers.
  const std::uint64_t visit = is_operator(hello.certificate.name) ? hello.boot : 0;
  return Reader(digest_of(encode(id, visit))).take<NodeId>();
}

/// The hello's journey can only make this later than the truth.
LocalTime running_by(LocalTime now, const wire::Hello& hello) {
  return now - std::max(hello.age, 0ns);
}

/// Whether `link`'s host still runs, and has been heard well after `other`'s began to.
bool runs_beside(LocalTime now, const Link& link, const Link& other) {
  return link.peer.boot != other.peer.boot && now < link.peer.last_heard + kPlaceKept &&
         link.peer.last_heard > other.running_by + kLongestJourney;
}

}  // namespace

LinkTable::Installed LinkTable::install(LocalTime now, LinkAgreement agreement, bool confirmed,
                                        bool replaces_broken) {
  const wire::Hello& hello = agreement.hello;
  const NodeId id = id_of(hello);
  Link* link = find(id);
  if (link != nullptr &&
      (link->peer.boot != hello.boot || link->peer.role() != hello.certificate.role ||
       link->peer.lines != hello.lines)) {
    if (agreement.started < link->introduced && confirmed) return {};
    remove(now, *std::exchange(link, nullptr));
  }
  const bool is_new = link == nullptr;
  if (is_new) {
    if (hello.visitor) note_visit(now, hello.certificate.id(), id);
    link = (links_[id] = std::make_unique<Link>(endpoint_, id, agreement)).get();
    link->running_by = running_by(now, hello);
  }
  if (link->paths().size() > 1) with_choice_[id] = link;
  PathState& path = *link->find(agreement.path_to(id));
  const bool starts_afresh = is_new || replaces_broken || now > link->peer.last_heard + 1s;
  if (starts_afresh || !path.works(now)) move(now, *link, path, agreement.from.address);
  if (starts_afresh) link->set_main(path);
  return {&link->add_session(now, std::move(agreement), confirmed, replaces_broken), is_new};
}

void LinkTable::note_visit(LocalTime now, NodeId key, NodeId visit) {
  std::vector<NodeId>& visits = visits_[key];
  visits.push_back(visit);
  if (visits.size() <= kMostVisits) return;
  const auto last_heard = [this](NodeId one) { return find(one)->peer.last_heard; };
  remove(now, *find(std::ranges::min(std::span(visits).first(kMostVisits), {}, last_heard)));
}

LinkListener* LinkTable::listener_of(const Link& link) const {
  return link.visitor ? visitor_listener_ : &listener_;
}

void LinkTable::announce(LocalTime now, const Link& link) {
  if (LinkListener* listener = listener_of(link)) listener->peer_up(now, link.peer);
}

void LinkTable::handle_data(LocalTime now, LocalTime arrived, const Remote& from,
                            MutableBytes datagram, KeySerial opened_by) {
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
  if (std::exchange(last_index_, index) != index) {
    prefetch(session);
    prefetch(session.link);
  }
  Link& link = session.link;
  last_found_ = &link;
  PathState* path = link.find({link.peer.id, from.line, header.counter.sender_line()});
  if (path == nullptr || header.counter.receiver_line() != from.line ||
      (opened_by != KeySerial::kNone && opened_by != session.serial)) {
    ++counters.dropped_stale;
    return;
  }
  Session::Counts& counts = session.counts_of(path->id);
  ReplayWindow& window = counts.received;
  const std::uint32_t number = header.counter.number();
  if (!window.is_new(number)) {
    ++counters.dropped_replayed;
    return;
  }
  if (opened_by == KeySerial::kNone && !open_datagram(session.opener, datagram)) {
    ++counters.dropped_forged;
    return;
  }
  const bool newest = window.is_newest(number);
  window.note_seen(number);
  link.hear(now, session);
  link.last_arrived = std::max(link.last_arrived, arrived);
  if (counts.loss.note_arrival(number) && endpoint_.network.joins_runs() &&
      path->loss_reports.allow(now)) {
    link.reply(session, path->id, encode_message(wire::MessageType::kLosing));
  }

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
      if (const auto hosts = decode_body<std::vector<Address>>(message.subspan(1));
          hosts && hosts->size() == 2 && link.peer.role() != Role::kEdge && !link.visitor) {
        endpoint_.note_duplicate(now, {*hosts});
      }
      break;
    case kLosing:
      link.try_runs(now, path);
      break;
    case kTrial:
      // Alone, or the answers would be lost where this host has the same fault.
      endpoint_.network.end_run();
      if (const auto trial = decode_body<wire::Trial>(message.subspan(1))) {
        link.reply(session, path.id, encode_message(kTried, *trial));
      }
      endpoint_.network.end_run();
      break;
    case kFiller:
      break;
    case kTried:
      if (const auto trial = decode_body<wire::Trial>(message.subspan(1));
          trial && path.runs.note_answer(trial->in_run)) {
        endpoint_.warn(
            now, "offload_broken",
            fmt::format("segmented sends to {} are lost where single datagrams arrive, so it "
                        "gets single ones, at three times the processor's cost; suspect this "
                        "host's network driver",
                        link.peer.name()),
            link.peer.address);
      }
      break;
    case kCheck:
      if (const auto check = decode_body<wire::Check>(message.subspan(1))) {
        link.reply(session, path.id, encode_message(kChecked, *check));
      }
      break;
    case kChecked:
      if (const auto check = decode_body<wire::Check>(message.subspan(1))) {
        path.checks.note_answer(now, check->sent);
        LineCounters& line = endpoint_.counters.lines[path.id.line];
        if (!line.is_answered(now)) line.answered_since = now;
        line.answered_at = now;
      }
      break;
    case kAskAddresses:
      link.reply(session, path.id, encode_message(kAddresses, endpoint_.line_addresses()));
      break;
    case kAddresses:
      if (const auto addresses = decode_body<wire::LineAddresses>(message.subspan(1))) {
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
  if (const auto visits = visits_.find(link.peer.certificate.id()); visits != visits_.end()) {
    std::erase(visits->second, id);
    if (visits->second.empty()) visits_.erase(visits);
  }
  // The peer stays readable during the call, but can no longer be found.
  const std::unique_ptr<Link> removed = std::move(links_.at(id));
  links_.erase(id);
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
  std::vector<Admission::HostDate> dates;
  for (const Link* link : links) {
    if (link->host_date && !link->visitor) dates.emplace_back(link->peer.id, *link->host_date);
  }
  endpoint_.admission.set_peer_dates(now, std::move(dates));

  for (Link* link : links) {
    for (PathState& path : link->paths()) {
      if (path.runs.is_retrial_due(now)) link->try_runs(now, path);
    }
    const Peer& peer = link->peer;
    const auto objection = endpoint_.admission.objection(now, peer.certificate);
    if (objection) {
      endpoint_.warn(
          now, "link_ended",
          fmt::format("ended the link to {} because {}", peer.name(), explain(*objection)),
          peer.address);
    }
    if (objection || now > peer.last_heard + kSilenceLimit || !link->prune(now)) {
      remove(now, *link);
    } else {
      tell_of_duplicates(now, *link);
    }
  }
}

void LinkTable::tell_of_duplicates(LocalTime now, Link& link) {
  const std::string_view key = key_name(link.peer.name());
  if (key == link.peer.name() || link.visitor) return;
  for (const NodeId id : ids_with_key_of(key)) {
    Link* other = find(id);
    if (other == nullptr || !runs_beside(now, link, *other) || !runs_beside(now, *other, link)) {
      continue;
    }
    const std::vector hosts{other->peer.address, link.peer.address};
    for (Link* told : {&link, other})
      told->send(now, encode_message(wire::MessageType::kDuplicate, hosts), {});
    if (std::exchange(link.is_known_duplicate, true)) continue;
    endpoint_.events.report(
        {Severity::kWarning,
         "duplicate_node",
         fmt::format("the hosts at {} and {} both use the key of {}; the second runs as {}",
                     hosts[0].to_string(), hosts[1].to_string(), key, link.peer.name()),
         {{"address", hosts[1].to_string()}}});
  }
}

void LinkTable::send_notices(LocalTime now, const Remote& to, const wire::Hello& hello,
                             wire::Reason reason) {
  if ((reason != wire::Reason::kRevoked && reason != wire::Reason::kExpired) ||
      !notices_out_.allow(now)) {
    return;
  }
  std::vector<Bytes> notices = listener_.notices_for(hello.certificate);
  if (std::ssize(notices) > kNoticesAtOnce) {
    size_t& next = next_notice_[hello.certificate.id()];
    next %= notices.size();
    std::ranges::rotate(notices, notices.begin() + static_cast<std::ptrdiff_t>(next));
    notices.resize(kNoticesAtOnce);
    next += kNoticesAtOnce;
  }
  for (const Bytes& notice : notices) {
    Bytes datagram = encode(wire::Header(wire::PacketType::kNotice, hello.index));
    Writer(datagram).raw(notice);
    endpoint_.transmit(to, datagram);
    notices_out_.charge(1);
  }
}

void LinkTable::handle_notice(LocalTime now, wire::Index index, ByteView notice) {
  if (!endpoint_.indexes.contains(index)) {
    ++endpoint_.counters.dropped_stale;
  } else if (notices_in_.allow(now)) {
    listener_.handle_notice(now, notice);
  }
}

void LinkTable::end_all(LocalTime now) {
  for (Link* link : all()) remove(now, *link);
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
  Link* link = find(id_of(hello));
  // A member that restarts or renews its keys takes no more room.
  if (link == nullptr && links_.size() >= kMaxLinks) return wire::Reason::kFull;
  // A restart must take its node's place at once, so a new boot does. But one that was already
  // running beside the present one is another host, and of those the older stays.
  if (link == nullptr || link->visitor || hello.boot == link->peer.boot ||
      now > link->peer.last_heard + kPlaceKept) {
    return std::nullopt;
  }
  const LocalTime since = running_by(now, hello);
  const LocalTime ran_at = std::max(link->introduced, link->last_arrived - kLongestJourney);
  if (since >= ran_at || since < link->running_by) return std::nullopt;
  endpoint_.warn(
      now, "duplicate_node",
      fmt::format("the hosts at {} and {} both run as {}; the second must take another name",
                  link->peer.address.to_string(), from.to_string(), link->peer.name()),
      from);
  return wire::Reason::kDuplicate;
}

}  // namespace lockstep
