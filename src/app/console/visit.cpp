#include "app/console/visit.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <future>

#include "app/keys/key_file.h"
#include "core/base/codec.h"
#include "core/base/host_name.h"
#include "core/host/reception.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kStep = 4ms;

/// Longer than a round trip to the far side of the world.
constexpr Duration kAskAgain = 500ms;
constexpr Duration kPatience = 4s;
constexpr std::uint16_t kMostServers = 1024;
constexpr size_t kHostsPerCall = (kSafeMessageBytes - 16) / sizeof(NodeId);

/// The admitting key cannot shake hands, so it makes itself an operator for one visit.
Credentials visitor_for(const Signer& signer) {
  const Authority* authority = std::get_if<Authority>(&signer);
  if (authority == nullptr) return std::get<Credentials>(signer);
  const std::string name =
      fmt::format("{}{:x}", kOperatorMark, SecretSource(random_seed()).next_number());
  return authority->admit(name, Role::kEdge, random_seed(), utc_now(), utc_now() + (24h * 365));
}

/// Names that do not resolve are left out, since one server is enough.
std::vector<Address> addresses_of(std::span<const HostPort> places) {
  std::vector<std::future<std::vector<Address>>> lookups;
  lookups.reserve(places.size());
  for (const HostPort& place : places) {
    lookups.push_back(
        std::async(place.numeric() ? std::launch::deferred : std::launch::async, [place] {
          try {
            return resolve(place);
          } catch (const std::runtime_error&) {
            return std::vector<Address>{};
          }
        }));
  }
  std::vector<Address> addresses;
  for (auto& lookup : lookups) std::ranges::copy(lookup.get(), std::back_inserter(addresses));
  return addresses;
}

}  // namespace

DeskVisit::DeskVisit(const Signer& signer, std::span<const HostPort> places)
    : links_(visitor_for(signer), "", random_seed(), *this, *this, *this, Presence::kVisitor),
      addresses_(addresses_of(places)) {
  if (!run(kPatience, [this](LocalTime) { return !servers().empty(); })) {
    if (!refusal_.empty()) throw std::runtime_error("nothing was changed: " + refusal_);
    throw NoServer("nothing was changed, since no source or relay answers");
  }
  server_ = servers_.front();
}

DeskAnswer DeskVisit::ask(DeskRequest request) {
  // Drawn at random, so that no answer to another visit can pass for this one's.
  request.number = asked_ = SecretSource(random_seed()).next_number();
  add_notes(request);
  answer_.reset();
  courier_.send(local_now(), server_, Letter::kRequest, request);
  // The server's own time begins once it has the whole request.
  LocalTime heard_at = local_now();
  run(kForever / 2, [&](LocalTime now) {
    if (courier_.is_sending(server_, Letter::kRequest) ||
        courier_.is_receiving(now, server_, Letter::kAnswer)) {
      heard_at = now;
    }
    return answer_ || !refusal_of_server().empty() ||
           now > heard_at + DeskRequest::kPatience + kPatience;
  });
  if (answer_) return noted(*std::move(answer_));
  return unanswered(request.kind,
                    refusal_of_server().empty() ? "the server stopped answering" : refusal_);
}

DeskVisit::Latencies DeskVisit::latencies_of(const std::set<std::string>& feeds) {
  latencies_.clear();
  RateLimit questions(kAskAgain);
  const bool is_answered = run(kPatience, [&](LocalTime now) {
    if (questions.allow(now)) {
      for (const std::string& feed : feeds) {
        if (!latencies_.contains(feed))
          links_.send(now, server_, encode_message(VisitType::kDescribe, feed));
      }
    }
    return latencies_.size() >= feeds.size();
  });
  if (!is_answered) throw std::runtime_error("the server stopped answering");
  return latencies_;
}

std::string DeskVisit::refusal_of_server() const {
  // A link seems to stand from the moment that the server has shown its own key.
  const Peer* server = links_.find(server_);
  return server == nullptr || refusers_.contains(server->address.to_string()) ? refusal_ : "";
}

bool DeskVisit::run(Duration limit, const std::function<bool(LocalTime)>& step) {
  for (LocalTime next = local_now(), end = next + limit; next < end;) {
    while (const ReceivedDatagram* datagram = receiver_.next()) {
      links_.handle_datagram(local_now(), datagram->arrived, 0, datagram->from, datagram->bytes);
    }
    if (const LocalTime now = local_now(); now >= next) {
      next = now + kStep;
      for (const Address& address : addresses_) links_.dial(now, address, Urgency::kBackground);
      links_.advance(now);
      courier_.tick(now);
      if (step(now)) {
        sender_.flush();
        return true;
      }
    }
    sender_.flush();
    pollfd readable{.fd = socket_.descriptor(), .events = POLLIN};
    const timespec timeout = to_timespec(std::max<Duration>(next - local_now(), 0ns));
    ppoll(&readable, 1, &timeout, nullptr);
  }
  return false;
}

std::vector<UtcTime> DeskVisit::dates() const { return links_.peer_dates(local_now()); }

void DeskVisit::allow_for_renaming(const std::string& name) {
  for (const NodeId other : ids_with_key_of(name)) {
    if (other != node_id(name)) renamed_[other] = node_id(name);
  }
}

std::vector<NodeId> DeskVisit::other_names_of(const std::set<NodeId>& hosts) const {
  std::vector<NodeId> others;
  for (const auto& [other, host] : renamed_) {
    if (hosts.contains(host)) others.push_back(other);
  }
  return others;
}

void DeskVisit::ask_for_receipts(LocalTime now, NodeId server, std::span<const NodeId> hosts) {
  while (!hosts.empty()) {
    const auto some = hosts.first(std::min(hosts.size(), kHostsPerCall));
    links_.send(now, server,
                encode_message(ControlMessage::kRollCall, std::vector(some.begin(), some.end())));
    hosts = hosts.subspan(some.size());
  }
}

DeskVisit::Receipts DeskVisit::call_roll(const std::vector<NodeId>& hosts, Duration limit,
                                         const std::function<bool(const PlanReceipt&)>& is_final) {
  Receipts heard;
  std::vector<NodeId> awaited = hosts;
  std::map<NodeId, LocalTime> ask_at;
  std::set<NodeId> silent(hosts.begin(), hosts.end());
  const LocalTime overdue_at = local_now() + kAskAgain;
  receipts_.clear();
  run(limit, [&](LocalTime now) {
    for (PlanReceipt& receipt : std::exchange(receipts_, {})) {
      silent.erase(receipt.host);
      if (const auto other = renamed_.find(receipt.host);
          other != renamed_.end() && silent.contains(other->second) &&
          std::ranges::count(hosts, receipt.host) == 0) {
        receipt.host = other->second;
      }
      if (std::ranges::count(awaited, receipt.host) == 0) continue;
      heard[receipt.host] = receipt;
      if (is_final(receipt)) std::erase(awaited, receipt.host);
    }
    // One server a step, so that their answers do not all come at once.
    for (const NodeId server : servers()) {
      if (now < ask_at.try_emplace(server, now).first->second) continue;
      ask_at[server] = now + kAskAgain;
      ask_for_receipts(now, server, awaited);
      if (now >= overdue_at) ask_for_receipts(now, server, other_names_of(silent));
      break;
    }
    return awaited.empty();
  });
  return heard;
}

void DeskVisit::call_hosts(std::span<const RemoteRequest> requests,
                           const std::function<void(size_t, const RemoteAnswer&)>& tell) {
  calls_ = std::vector<std::optional<RemoteCall>>(requests.size());
  for (size_t index = 0; index < requests.size(); ++index)
    calls_[index].emplace(links_, requests[index], random_seed(), local_now());
  RateLimit questions(kAskAgain);
  run(kForever / 2, [&](LocalTime now) {
    // An edge has links to only a few of the servers.
    if (!has_all_addresses_ && questions.allow(now))
      links_.send(now, server_, encode_message(VisitType::kDirectory, ServerPage{}));
    for (size_t index = 0; std::optional<RemoteCall> & call : calls_) {
      if (call) call->tick(now, servers_);
      std::optional<RemoteAnswer> answer = call ? call->answer() : std::nullopt;
      if (answer && answer->kind == RemoteAnswer::Kind::kSilent && !refusal_of_server().empty())
        answer = {RemoteAnswer::Kind::kRefused, refusal_};
      if (answer) {
        call.reset();
        tell(index, *answer);
      }
      ++index;
    }
    return std::ranges::none_of(calls_, [](const auto& call) { return call.has_value(); });
  });
}

RemoteAnswer DeskVisit::call_host(const RemoteRequest& request) {
  RemoteAnswer answer;
  call_hosts({&request, 1}, [&](size_t /*index*/, const RemoteAnswer& given) { answer = given; });
  return answer;
}

void DeskVisit::take_server_page(LocalTime now, NodeId from, ByteView body) {
  const ServerPage page = decode_body<ServerPage>(body).value_or(ServerPage{});
  if (page.servers.empty() || has_all_addresses_) return;
  for (const Router::Server& server : page.servers) {
    if (links_.find(server.id) == nullptr && std::ranges::count(addresses_, server.address) == 0)
      addresses_.push_back(server.address);
  }
  const auto next = static_cast<std::uint16_t>(page.first + page.servers.size());
  has_all_addresses_ = next >= std::min(page.total, kMostServers);
  if (!has_all_addresses_)
    links_.send(now, from, encode_message(VisitType::kDirectory, ServerPage{next}));
}

void DeskVisit::handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from,
                               Path /*path*/, ByteView message) {
  if (ControlMessage{message[0]} == ControlMessage::kRollCall) {
    std::ranges::move(decode_body<std::vector<PlanReceipt>>(message.subspan(1))
                          .value_or(std::vector<PlanReceipt>{}),
                      std::back_inserter(receipts_));
  } else if (VisitType{message[0]} == VisitType::kDescribe) {
    const auto answer = decode_body<std::tuple<std::string, Description>>(message.subspan(1));
    if (!answer) return;
    const auto& [feed, seen] = *answer;
    latencies_[feed] = latency_in(seen);
  } else if (VisitType{message[0]} == VisitType::kDirectory) {
    take_server_page(now, from.id, message.subspan(1));
  } else if (RemoteMessage{message[0]} == RemoteMessage::kPacket) {
    const auto packet = decode_body<RemotePacket>(message.subspan(1)).value_or(RemotePacket{});
    for (std::optional<RemoteCall>& call : calls_) {
      if (call) call->handle_packet(now, from.id, packet);
    }
  } else if (const auto letter = courier_.handle_message(now, from, message)) {
    std::optional<DeskAnswer> answer = decode_body<DeskAnswer>(letter->body);
    if (answer && from.id == server_ && answer->number == asked_) answer_ = std::move(answer);
  }
}

void DeskVisit::report(Event event) {
  if (event.name == "peer_refused" || event.name == "refused_by_peer") refusal_ = event.message;
  if (event.name == "refused_by_peer")
    refusers_.insert(std::get<std::string>(event.fields.front().second));
}

}  // namespace lockstep
