#include "core/link/responder.h"

#include <fmt/format.h>

#include "core/base/host_address.h"

namespace lockstep {
namespace {

using wire::Header;
using wire::PacketType;
using wire::Reason;

constexpr size_t kMaxPending = 4096;
/// A response is repeated for half of its life, which leaves the other half for the finish.
constexpr Duration kPendingLife = 6s;
constexpr Duration kCookiePeriod = 60s;
constexpr size_t kHostBuckets = 64;

/// A relay takes a whole cluster at once. An edge must never be kept from a deadline.
int burst_for(const Endpoint& endpoint) {
  return endpoint.credentials.certificate.role == Role::kEdge ? 16 : 1024;
}

size_t host_bucket(const Address& address) {
  return std::hash<Address>{}(host_address(address)) % kHostBuckets;
}

}  // namespace

Responder::Responder(Endpoint& endpoint)
    : endpoint_(endpoint),
      cookie_key_(endpoint.secrets.next()),
      unproven_starts_(5ms, burst_for(endpoint)),
      proven_starts_(3ms, burst_for(endpoint)),
      host_starts_(kHostBuckets, RateLimit(10ms, burst_for(endpoint) / 2)) {}

void Responder::handle_initiation(LocalTime now, const Remote& from, wire::Index their_index,
                                  ByteView body) {
  const std::optional<wire::Initiation> initiation = screen(now, from, their_index, body);
  if (!initiation) return;
  const Caller caller{from, their_index, initiation->ephemeral};
  const auto known = by_caller_.find(caller);
  if (known != by_caller_.end() && now < known->second->started + (kPendingLife / 2)) {
    if (!known->second->finished) endpoint_.answer_stranger(now, from, known->second->response);
  } else if (may_start(now, caller, initiation->cookie)) {
    start(now, caller);
  }
}

std::optional<wire::Initiation> Responder::screen(LocalTime now, const Remote& from,
                                                  wire::Index their_index, ByteView body) {
  const auto refuse = [&](std::string_view who, Reason reason) {
    endpoint_.note_refusal(now, who, from.address, reason);
    send_refusal(now, from, their_index, reason);
    return std::nullopt;
  };
  Reader reader(body);
  const auto preamble = reader.take<wire::Preamble>();
  const bool is_ours = reader.ok() && preamble.magic == wire::kMagic;
  if (is_ours && preamble.version != wire::kVersion) {
    return refuse(fmt::format("a node of version {}", preamble.version), Reason::kOtherVersion);
  }
  auto initiation = reader.take<wire::Initiation>();
  if (!is_ours || !reader.ok() || sizeof(Header) + body.size() < wire::kInitiationBytes ||
      initiation.feed.size() > kMaxNameBytes) {
    ++endpoint_.counters.dropped_malformed;
    return std::nullopt;
  }
  if (initiation.feed != endpoint_.credentials.certificate.feed) {
    return refuse(fmt::format("a node of feed {:?}", initiation.feed), Reason::kFeed);
  }
  if (!same_mac(initiation.ticket, endpoint_.ticket_for(initiation.ephemeral))) {
    return refuse("a node", Reason::kAuthority);
  }
  return initiation;
}

bool Responder::may_start(LocalTime now, const Caller& caller, const wire::Mac& cookie) {
  if (unproven_starts_.allow(now)) return true;
  const auto& [from, their_index, ephemeral] = caller;
  const wire::Mac expected = cookie_for(now, from.address);
  if (same_mac(cookie, expected) ||
      (cookie != wire::Mac{} && same_mac(cookie, cookie_for(now - kCookiePeriod, from.address)))) {
    if (host_starts_[host_bucket(from.address)].allow(now) && proven_starts_.allow(now))
      return true;
  } else {
    endpoint_.answer_stranger(now, from,
                              encode(Header(PacketType::kCookie, their_index), expected));
  }
  ++endpoint_.counters.handshakes_refused;
  return false;
}

wire::Mac Responder::cookie_for(LocalTime time, const Address& address) const {
  return short_mac(cookie_key_, encode(time.time_since_epoch() / kCookiePeriod, address));
}

void Responder::start(LocalTime now, const Caller& caller) {
  const auto& [from, their_index, ephemeral] = caller;
  IndexLease lease(endpoint_.indexes, endpoint_.secrets);
  auto noise =
      NoiseHandshake::respond(endpoint_.prologue, ExchangeKey(endpoint_.secrets.next()), ephemeral);
  const std::optional<Bytes> message =
      noise.write_response(endpoint_.link_key, endpoint_.hello(now, lease.index(), from.line));
  if (!message) {
    ++endpoint_.counters.dropped_forged;
    return;
  }
  Bytes response = encode(Header(PacketType::kResponse, their_index));
  Writer(response).raw(*message);
  endpoint_.transmit(from, response);

  if (pending_.size() == kMaxPending) drop_oldest();
  Pending& pending =
      pending_.emplace_back(Pending{caller, std::move(lease), noise, std::move(response), now,
                                    endpoint_.credentials.certificate.issued});
  by_caller_[caller] = &pending;
  by_index_[pending.lease.index()] = &pending;
}

std::optional<LinkAgreement> Responder::handle_finish(LocalTime now, wire::Index index,
                                                      ByteView body, LinkTable& table) {
  const auto found = by_index_.find(index);
  if (found == by_index_.end()) {
    ++endpoint_.counters.dropped_stale;
    return std::nullopt;
  }
  Pending& pending = *found->second;
  const auto& [from, their_index, ephemeral] = pending.caller;
  if (!pending.finished) {
    std::optional<wire::Hello> hello;
    if (pending.readings_left > 0) {
      --pending.readings_left;
      if (const auto payload = pending.noise.read_finish(body)) {
        hello = decode_body<wire::Hello>(*payload);
      }
    }
    if (!hello) {
      ++endpoint_.counters.dropped_forged;
      return std::nullopt;
    }
    pending.finished = true;
    pending.refusal = endpoint_.objection(now, *hello, pending.noise.their_identity());
    if (!pending.refusal) pending.refusal = table.objection(now, *hello, from.address);
    if (!pending.refusal) {
      return LinkAgreement{std::move(pending.lease), pending.noise.split(), std::move(*hello), from,
                           pending.started,          pending.our_issue};
    }
    const std::string name = hello->certificate.name.substr(0, kMaxNameBytes);
    endpoint_.note_refusal(now, fmt::format("{:?}", name), from.address, *pending.refusal);
    table.send_notices(now, from, *hello, *pending.refusal);
  }
  if (pending.refusal) send_refusal(now, from, their_index, *pending.refusal);
  return std::nullopt;
}

void Responder::send_refusal(LocalTime now, const Remote& to, wire::Index their_index,
                             Reason reason) {
  endpoint_.answer_stranger(
      now, to, encode(Header(PacketType::kRefusal, their_index), wire::Refusal{reason}));
}

void Responder::forget_old(LocalTime now) {
  while (!pending_.empty() && now > pending_.front().started + kPendingLife) drop_oldest();
}

void Responder::drop_oldest() {
  const Pending& oldest = pending_.front();
  const auto erase_if_ours = [&oldest](auto& table, const auto& key) {
    const auto found = table.find(key);
    if (found != table.end() && found->second == &oldest) table.erase(found);
  };
  erase_if_ours(by_caller_, oldest.caller);
  erase_if_ours(by_index_, oldest.lease.index());
  pending_.pop_front();
}

}  // namespace lockstep
