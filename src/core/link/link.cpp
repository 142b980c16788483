#include "core/link/link.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr size_t kMaxSessions = 4;
constexpr size_t kMaxChallenges = 4;
/// Long enough for packets in flight, and for a finish to get through.
constexpr Duration kSupersededLife = 8s;
/// Longer than a move takes to come back round.
constexpr Duration kSettling = 1s;
/// Well inside both the counter's range and what one AES-GCM key may seal.
constexpr std::uint32_t kRekeyPackets = 1U << 24U;
constexpr Duration kRekeyAge = 60min;
constexpr Duration kRekeySpread = 10min;

}  // namespace

Session::Session(LocalTime now, Link& owner, LinkAgreement& agreement)
    : link(owner),
      sealer(agreement.keys.sending),
      opener(agreement.keys.receiving),
      their_index(agreement.hello.index & wire::kIndexMask),
      created(now),
      their_issue(agreement.hello.certificate.issued),
      our_issue(agreement.our_issue),
      lease(std::move(agreement.lease)) {
  lease.assign(*this);
}

Link::Link(Endpoint& endpoint, NodeId id, const LinkAgreement& first)
    : peer{.id = id,
           .certificate = first.hello.certificate,
           .region = first.hello.region,
           .address = first.address,
           .boot = first.hello.boot},
      visitor(first.hello.visitor),
      introduced(first.started),
      endpoint_(endpoint) {}

Session& Link::add_session(LocalTime now, LinkAgreement agreement, bool confirmed,
                           bool replaces_broken) {
  if (sessions_.size() == kMaxSessions) {
    sessions_.erase(std::ranges::find_if(sessions_, [this](const auto& session) {
      return session.get() != sending_ && session.get() != last_heard_on_;
    }));
  }
  Session& session = *sessions_.emplace_back(std::make_unique<Session>(now, *this, agreement));
  session.confirmed = confirmed;
  if (confirmed || replaces_broken || sending_ == nullptr) {
    sending_ = &session;
    unanswered_since_ = confirmed ? kNever : now;
    doubted = false;
  }
  if (agreement.hello.certificate.issued >= peer.certificate.issued) {
    peer.certificate = agreement.hello.certificate;
  }
  peer.last_heard = now;
  host_date = host_date_of(now, agreement.hello);
  return session;
}

bool Link::seal(Session& session, const Address& to, ByteView head, ByteView body) {
  if (session.next_counter == UINT32_MAX) return false;
  const wire::DataHeader header{{wire::PacketType::kData, session.their_index},
                                session.next_counter++};
  const MutableBytes datagram = endpoint_.add_datagram(to, head.size() + body.size() + kSealBytes);
  std::memcpy(datagram.data(), &header, sizeof header);
  const MutableBytes text = datagram.subspan(sizeof header);
  std::ranges::copy(body, std::ranges::copy(head, text.begin()).out);
  session.sealer.seal(header.counter, text);
  return true;
}

bool Link::send(LocalTime now, ByteView head, ByteView body) {
  unanswered_since_ = std::min(unanswered_since_, now);
  return seal(*sending_, peer.address, head, body);
}

void Link::hear(LocalTime now, Session& session) {
  peer.last_heard = now;
  last_heard_on_ = &session;
  unanswered_since_ = kNever;
  if (!session.confirmed) {
    session.confirmed = true;
    if (session.created >= sending_->created) sending_ = &session;
  }
  // The peer may have refused our newest session, or never have had its finish.
  if (!sending_->confirmed) sending_ = &session;
  if (sending_ == &session) doubted = false;
}

void Link::echo(Session& session, const Address& to, wire::Echo echo) {
  seal(session, to, encode(echo), {});
}

void Link::ping(LocalTime now) { send(now, encode(wire::Echo{}), {}); }

void Link::pong(Session& session, std::uint64_t token) {
  echo(session, peer.address, {wire::MessageType::kPong, token});
}

void Link::challenge(LocalTime now, Session& session, const Address& candidate) {
  if (candidate == left_address_ && now < stays_until_) return;
  auto known = std::ranges::find(challenges_, candidate, &Challenge::address);
  if (known != challenges_.end() && !known->repeats.allow(now)) return;
  if (!challenge_limit_.allow(now)) return;
  if (known == challenges_.end()) {
    if (challenges_.size() == kMaxChallenges) challenges_.erase(challenges_.begin());
    known = challenges_.insert(
        challenges_.end(),
        {.address = candidate, .token = endpoint_.secrets.next_number(), .started = now});
  } else if (now > known->started + 2s) {
    // A host may send from an address at which it never receives.
    known->repeats = RateLimit(500ms);
    std::ignore = known->repeats.allow(now);
  }
  echo(session, candidate, {wire::MessageType::kPing, known->token});
}

std::optional<Address> Link::take_proof(std::uint64_t token) {
  const auto proved = std::ranges::find(challenges_, token, &Challenge::token);
  if (proved == challenges_.end()) return std::nullopt;
  const Address address = proved->address;
  challenges_.erase(challenges_.begin(), proved + 1);
  return address;
}

void Link::move_to(LocalTime now, const Address& address) {
  if (address == peer.address) return;
  // With two paths between them, each end follows the other's packets in flight, for ever, unless
  // one stands still. Their waits differ, or both would move again at once.
  if (address == left_address_ && now < moved_at_ + 3 * kSettling) {
    stays_until_ = now + (endpoint_.credentials.certificate.id() < peer.id ? 1 : 2) * kSettling;
  }
  left_address_ = std::exchange(peer.address, address);
  moved_at_ = now;
}

bool Link::prune(LocalTime now) {
  const LocalTime newest = sessions_.back()->created;
  std::erase_if(sessions_, [&](const std::unique_ptr<Session>& session) {
    const bool in_use = session.get() == sending_ || session.get() == last_heard_on_;
    const bool outdated = session->their_issue != peer.certificate.issued;
    const bool drop = ((!in_use || outdated) && now > newest + kSupersededLife) ||
                      endpoint_.admission.is_revoked(peer.certificate.id(), session->their_issue);
    if (drop && session.get() == sending_) sending_ = nullptr;
    if (drop && session.get() == last_heard_on_) last_heard_on_ = nullptr;
    return drop;
  });
  if (sessions_.empty()) return false;
  if (sending_ == nullptr) sending_ = sessions_.back().get();
  return true;
}

bool Link::needs_new_keys(LocalTime now) const {
  // The index is random, which keeps links that began together from renewing together.
  const Duration age_limit = kRekeyAge + (kRekeySpread / 256 * (sending_->their_index % 256));
  return sending_->next_counter > kRekeyPackets || now > sending_->created + age_limit ||
         sending_->our_issue != endpoint_.credentials.certificate.issued;
}

bool Link::sends_to(wire::Index their_index) const { return sending_->their_index == their_index; }

}  // namespace lockstep
