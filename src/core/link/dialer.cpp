#include "core/link/dialer.h"

#include <algorithm>

namespace lockstep {
namespace {

using wire::Header;
using wire::PacketType;

constexpr size_t kMaxDials = 8192;
constexpr Duration kWishLife = 5s;
constexpr Duration kFinishLife = 3s;
/// Often enough to hold a NAT's mapping open.
constexpr Duration kKeepAlive = 5s;

/// How a link whose messages go unanswered is treated.
struct Patience {
  Duration ping_after;
  Duration ping_every;
  Duration handshake_after;
};
constexpr Patience kUrgent{250ms, 100ms, 1s};
constexpr Patience kRelaxed{1s, 250ms, 3s};

/// Repeats do not wait for a round trip, which may take 380 ms and fail every other time.
Duration repeat_interval(Duration trying_for, bool urgent) {
  if (trying_for < 100ms) return urgent ? 20ms : 50ms;
  if (urgent || trying_for < 1500ms) return 100ms;
  return std::min<Duration>(trying_for / 3, 3s);
}

bool is_broken(LocalTime now, const Link* link, bool urgent) {
  return link == nullptr || link->doubted ||
         link->unanswered_for(now) >= (urgent ? kUrgent : kRelaxed).handshake_after;
}

}  // namespace

Dialer::Entry* Dialer::entry_for(const Address& address) {
  const auto found = dials_.find(address);
  if (found != dials_.end()) return &*found;
  return dials_.size() < kMaxDials ? &*dials_.try_emplace(address).first : nullptr;
}

void Dialer::dial(LocalTime now, const Address& address, Urgency urgency) {
  Entry* entry = entry_for(address);
  if (entry == nullptr) return;
  Dial& dial = entry->second;
  const bool is_news =
      now >= dial.wanted_until || (urgency == Urgency::kFeed && now >= dial.urgent_until);
  dial.wanted_until = now + kWishLife;
  if (urgency == Urgency::kFeed) dial.urgent_until = dial.wanted_until;
  if (!is_news) return;
  dial.trying_since = kNever;
  dial.initiate_at = now;
  serve(now, *entry);
}

void Dialer::renew(LocalTime now, const Link& link) {
  Entry* entry = entry_for(link.peer.address);
  if (entry == nullptr || entry->second.finish) return;
  entry->second.renew_until = now + kWishLife;
  serve(now, *entry);
}

Link* Dialer::link_of(const Entry& entry) const {
  const auto& [address, dial] = entry;
  Link* link = dial.answered_by ? table_.find(*dial.answered_by) : nullptr;
  return link != nullptr ? link : table_.find(address);
}

Link* Dialer::link_at(const Address& address) const {
  const auto found = dials_.find(address);
  return found == dials_.end() ? table_.find(address) : link_of(*found);
}

void Dialer::advance(LocalTime now) {
  if (now < next_wake_) return;
  next_wake_ = kNever;
  std::erase_if(dials_, [now](const Entry& entry) {
    const Dial& dial = entry.second;
    return now >= std::max(dial.wanted_until, dial.renew_until) && !dial.finish;
  });
  for (Entry& entry : dials_) {
    if (now >= entry.second.due) serve(now, entry);
    next_wake_ = std::min(next_wake_, entry.second.due);
  }
}

void Dialer::serve(LocalTime now, Entry& entry) {
  Dial& dial = entry.second;
  Link* link = link_of(entry);
  dial.due = repeat_finish(now, entry);
  const bool wanted = now < dial.wanted_until;
  if (wanted && link != nullptr) dial.due = std::min(dial.due, watch(now, dial, *link));
  const bool missed = wanted && is_broken(now, link, now < dial.urgent_until);
  if (missed && link != nullptr) try_other_lines(now, entry, *link);
  if (now < dial.renew_until || missed) {
    dial.due = std::min(dial.due, initiate(now, entry));
  } else {
    dial.attempt.reset();
    if (link != nullptr && link->confirmed()) dial.trying_since = kNever;
  }
  dial.due = std::min(dial.due, next_on_grid(now, 1s));
  next_wake_ = std::min(next_wake_, dial.due);
}

// The peer may have restarted while the line that was dialled is dead.
void Dialer::try_other_lines(LocalTime now, const Entry& entry, Link& link) {
  if (link.peer.lines.count == 1) return;
  for (const PathState& path : link.paths()) {
    const std::optional<Address>& address = path.address.proved();
    Entry* other = address && address != entry.first ? entry_for(*address) : nullptr;
    if (other == nullptr || now < other->second.renew_until) continue;
    other->second.renew_until = now + 1s;
    other->second.due = next_wake_ = now;
  }
}

LocalTime Dialer::watch(LocalTime now, Dial& dial, Link& link) {
  link.dialled_at = now;
  const bool urgent = now < dial.urgent_until;
  const Patience& patience = urgent ? kUrgent : kRelaxed;
  if (link.unanswered_for(now) < patience.ping_after && now < link.peer.last_heard + kKeepAlive) {
    return next_on_grid(now, patience.ping_after);
  }
  if (now >= dial.ping_at) {
    link.ping(now);
    dial.ping_at =
        now + std::max(patience.ping_every, repeat_interval(link.unanswered_for(now), urgent));
  }
  return dial.ping_at;
}

LocalTime Dialer::initiate(LocalTime now, Entry& entry) {
  auto& [address, dial] = entry;
  if (now < dial.initiate_at) return dial.initiate_at;
  if (!dial.attempt) {
    dial.attempt = std::make_unique<Attempt>(Attempt{
        IndexLease(endpoint_.indexes, endpoint_.secrets),
        NoiseHandshake::initiate(endpoint_.prologue, ExchangeKey(endpoint_.secrets.next())), now});
  }
  const Attempt& attempt = *dial.attempt;
  const PublicKey& ephemeral = attempt.noise.ephemeral();
  // Any line may be dead, so all of them try, and the first response decides.
  for (LineIndex line = 0; line < endpoint_.line_count(); ++line) {
    Bytes datagram =
        encode(Header(PacketType::kInitiation, attempt.lease.index()), wire::Preamble{},
               wire::Initiation{endpoint_.credentials.certificate.feed, ephemeral,
                                endpoint_.ticket_for(ephemeral), attempt.cookies[line]});
    datagram.resize(wire::kInitiationBytes);
    endpoint_.transmit({line, address}, datagram);
  }
  dial.trying_since = std::min(dial.trying_since, now);
  dial.initiate_at = now + repeat_interval(now - dial.trying_since, now < dial.urgent_until);
  return dial.initiate_at;
}

LocalTime Dialer::repeat_finish(LocalTime now, Entry& entry) {
  auto& [address, dial] = entry;
  if (!dial.finish) return kNever;
  Finish& finish = *dial.finish;
  const auto named = endpoint_.indexes.find(finish.index);
  if (named == endpoint_.indexes.end() || named->second == nullptr || named->second->confirmed ||
      now > finish.started + kFinishLife) {
    dial.finish.reset();
    return kNever;
  }
  if (now >= finish.repeat_at) {
    endpoint_.transmit({finish.line, address}, finish.datagram);
    finish.repeat_at = now + repeat_interval(now - finish.started, now < dial.urgent_until);
  }
  return finish.repeat_at;
}

Dialer::Entry* Dialer::awaiting(wire::Index index) {
  if (endpoint_.indexes.contains(index)) {
    const auto found = std::ranges::find_if(dials_, [index](const Entry& entry) {
      return entry.second.attempt && entry.second.attempt->lease.index() == index;
    });
    return found == dials_.end() ? nullptr : &*found;
  }
  ++endpoint_.counters.dropped_stale;
  return nullptr;
}

void Dialer::handle_response(LocalTime now, LineIndex line, wire::Index index, ByteView body) {
  Entry* entry = awaiting(index);
  if (entry == nullptr) return;
  auto& [address, dial] = *entry;
  const std::optional<Bytes> payload = dial.attempt->noise.read_response(body);
  if (!payload) {
    ++endpoint_.counters.dropped_forged;
    return;
  }
  std::optional<wire::Hello> hello = decode_body<wire::Hello>(*payload);
  std::optional<wire::Reason> objection = wire::Reason::kOtherVersion;
  if (hello) objection = endpoint_.objection(now, *hello, dial.attempt->noise.their_identity());
  if (!objection) objection = table_.objection(now, *hello, address);
  if (!objection) {
    finish(now, *entry, line, std::move(*hello));
    return;
  }
  // Even our own address is tried again: it may pass to another host, or have been a reflection.
  const bool is_self = objection == wire::Reason::kSameName && hello->boot == endpoint_.boot;
  if (!is_self) endpoint_.note_refusal(now, "the node", address, *objection);
  if (hello) table_.send_notices(now, {line, address}, *hello, *objection);
  dial.attempt.reset();
  dial.initiate_at = now + (is_self ? 3s : 1s);
}

void Dialer::finish(LocalTime now, Entry& entry, LineIndex line, wire::Hello hello) {
  auto& [address, dial] = entry;
  const std::unique_ptr<Attempt> attempt = std::move(dial.attempt);
  const wire::Index index = attempt->lease.index();
  const std::optional<Bytes> message =
      attempt->noise.write_finish(endpoint_.link_key, endpoint_.hello(now, index, line));
  if (!message) return;
  Bytes datagram = encode(Header(PacketType::kFinish, hello.index));
  Writer(datagram).raw(*message);

  const Link* old = table_.find(hello.certificate.id());
  const bool broken = is_broken(now, old, now < dial.urgent_until);
  const auto [session, is_new_peer] = table_.install(now,
                                                     {std::move(attempt->lease),
                                                      attempt->noise.split(),
                                                      std::move(hello),
                                                      {line, address},
                                                      attempt->started,
                                                      endpoint_.credentials.certificate.issued},
                                                     false, broken);
  // What we send next is lost if the finish is, so an urgent one goes twice.
  if (now < dial.urgent_until) endpoint_.transmit({line, address}, datagram);
  dial.finish = {index, line, std::move(datagram),
                 now,   now,  session->link.peer.role() != Role::kEdge};
  dial.answered_by = session->link.peer.id;
  dial.renew_until = kLongAgo;
  dial.initiate_at = dial.handshakes.allow(now) ? now : now + 500ms;
  serve(now, entry);
  if (is_new_peer) table_.announce(now, session->link);
}

void Dialer::handle_cookie(LocalTime now, LineIndex line, wire::Index index, ByteView body) {
  const std::optional<wire::Mac> cookie = decode<wire::Mac>(body);
  if (!cookie) ++endpoint_.counters.dropped_malformed;
  Entry* entry = cookie ? awaiting(index) : nullptr;
  if (entry == nullptr) return;
  Dial& dial = entry->second;
  if (std::exchange(dial.attempt->cookies[line], *cookie) == wire::Mac{}) {
    dial.initiate_at = now;
    serve(now, *entry);
  }
}

void Dialer::handle_refusal(LocalTime now, wire::Index index, ByteView body) {
  const std::optional<wire::Refusal> refusal = decode<wire::Refusal>(body);
  if (!refusal || !endpoint_.indexes.contains(index)) {
    ++(refusal ? endpoint_.counters.dropped_stale : endpoint_.counters.dropped_malformed);
    return;
  }
  for (auto& [address, dial] : dials_) {
    // One refusal of an initiation may come of a bit flipped on its way.
    if ((dial.finish && dial.finish->index == index) ||
        (dial.attempt && dial.attempt->lease.index() == index && ++dial.attempt->refusals > 2)) {
      endpoint_.note_rejection(now, address, *refusal);
      if (dial.finish && dial.finish->is_to_server && refusal->reason == wire::Reason::kDuplicate) {
        endpoint_.note_duplicate(now, {});
        endpoint_.name_taken_at = now;
      }
    }
  }
}

void Dialer::handle_unknown_session(LocalTime now, const Address& from, wire::Index their_index) {
  Link* link = link_at(from);
  if (link == nullptr || !link->sends_to(their_index)) {
    ++endpoint_.counters.dropped_stale;
    return;
  }
  if (std::exchange(link->doubted, true)) return;
  for (Entry& entry : dials_) {
    if (link_of(entry) == link) serve(now, entry);
  }
}

}  // namespace lockstep
