#include "core/link/link.h"

#include <algorithm>

#include "core/base/ensure.h"

namespace lockstep {
namespace {

constexpr size_t kMaxSessions = 4;
/// Long enough for packets in flight, and for a finish to get through.
constexpr Duration kSupersededLife = 8s;
/// Longer than a move takes to come back round.
constexpr Duration kSettling = 1s;
/// Well inside both the counter's range and what one AES-GCM key may seal.
constexpr std::uint32_t kRekeyPackets = 1U << 24U;
/// A key in memory opens what was sealed with it, so this bounds what a core dump gives away.
constexpr Duration kRekeyAge = 4min;
constexpr Duration kRekeySpread = 20s;
/// A peer that cannot or will not renew its keys loses the link. Links are pruned each second.
constexpr Duration kLongestKeyLife = 5min - 2s;

}  // namespace

Session::Session(LocalTime now, Link& owner, LinkAgreement& agreement, KeySerial own_serial)
    : link(owner),
      sealer(agreement.keys.sending),
      opener(agreement.keys.receiving),
      serial(own_serial),
      their_index(agreement.hello.index & wire::kIndexMask),
      created(now),
      heard_at(now),
      their_issue(agreement.hello.certificate.issued),
      our_issue(agreement.our_issue),
      lease(std::move(agreement.lease)),
      first_path(agreement.path_to(owner.peer.id)),
      counts(owner.paths().size()) {
  lease.assign(*this);
}

Session::Counts& Session::counts_of(const Path& path) {
  return counts[(path.line * link.peer.lines.count) + path.peer_line];
}

Link::Link(Endpoint& endpoint, NodeId id, const LinkAgreement& first)
    : peer{.id = id,
           .certificate = first.hello.certificate,
           .region = first.hello.region,
           .address = first.from.address,
           .lines = first.hello.lines,
           .boot = first.hello.boot,
           .can_vote = first.hello.can_vote},
      visitor(first.hello.visitor),
      introduced(first.started),
      endpoint_(endpoint) {
  const Duration settling = (endpoint.credentials.certificate.id() < id ? 1 : 2) * kSettling;
  for (LineIndex line = 0; line < endpoint.line_count(); ++line) {
    for (LineIndex peer_line = 0; peer_line < peer.lines.count; ++peer_line) {
      paths_.push_back({.id = {id, line, peer_line}, .address = AddressProof(settling)});
    }
  }
  main_ = find(first.path_to(id));
  ensure(main_ != nullptr, "a handshake comes by lines that both ends have");
  move(first.started, *main_, first.from.address);
}

PathState* Link::find(const Path& path) {
  if (path.line >= endpoint_.lines.size() || path.peer_line >= peer.lines.count) return nullptr;
  return &paths_[(path.line * peer.lines.count) + path.peer_line];
}

void Link::move(LocalTime now, PathState& path, const Address& address) {
  path.address.move_to(now, address);
  if (&path == main_) peer.address = address;
}

void Link::set_main(PathState& path) {
  if (const std::optional<Address>& address = path.address.proved()) {
    main_ = &path;
    peer.address = *address;
  }
}

Session& Link::add_session(LocalTime now, LinkAgreement agreement, bool confirmed,
                           bool replaces_broken) {
  if (sessions_.size() == kMaxSessions) {
    sessions_.erase(std::ranges::find_if(sessions_, [this](const auto& session) {
      return session.get() != sending_ && session.get() != last_heard_on_;
    }));
  }
  Session& session = *sessions_.emplace_back(
      std::make_unique<Session>(now, *this, agreement, KeySerial{++endpoint_.sessions_made}));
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

bool Link::seal(Session& session, const Path& path, const Address& to, ByteView head,
                ByteView body) {
  return seal(session, path, to, {.heads = head, .bodies = {&body, 1}}, false);
}

bool Link::seal(Session& session, const Path& path, const Address& to, const MessageRun& run,
                bool singly) {
  std::uint32_t& sent = session.counts_of(path).sent;
  const size_t count = run.bodies.size();
  if (sent + count > wire::Counter::kLastNumber) return false;
  const size_t head_bytes = run.head_bytes();
  const size_t size = run.message_bytes() + kSealBytes;
  for (size_t index = 0; index < count;) {
    if (singly) endpoint_.network.end_run();
    const MutableBytes room =
        endpoint_.add_datagrams({path.line, to}, size, singly ? 1 : count - index);
    for (size_t at = 0; at < room.size(); at += size, ++index) {
      const wire::DataHeader header{{wire::PacketType::kData, session.their_index},
                                    {path.line, path.peer_line, sent++}};
      std::memcpy(&room[at], &header, sizeof header);
      const ByteView body = run.bodies[index];
      ensure(body.size() == run.bodies.front().size(), "a run's messages are of one size");
      // GCC 12 makes a slow loop of std::ranges::copy here, and calls memmove for this.
      std::uint8_t* end = &room[at + sizeof header];
      end = std::copy_n(run.prefix.data(), run.prefix.size(), end);
      end = std::copy_n(run.heads.data() + (index * head_bytes), head_bytes, end);
      std::copy_n(body.data(), body.size(), end);
    }
    endpoint_.network.seal(session.sealer, room, size);
  }
  return true;
}

bool Link::send(LocalTime now, ByteView head, ByteView body) {
  main_used_at_ = now;
  return send(now, main_->id, head, body);
}

bool Link::send(LocalTime now, const Path& path, ByteView head, ByteView body) {
  return send(now, path, {.heads = head, .bodies = {&body, 1}});
}

bool Link::send(LocalTime now, const Path& path, const MessageRun& run) {
  const PathState* state = find(path);
  if (state == nullptr) return false;
  const std::optional<Address>& to = state->address.proved();
  if (!to) return false;
  used_at_ = now;
  unanswered_since_ = std::min(unanswered_since_, now);
  return seal(*sending_, path, *to, run, state->runs.sends_singly());
}

void Link::reply(Session& session, const Path& path, ByteView message) {
  const PathState& state = *find(path);
  if (state.runs.sends_singly()) endpoint_.network.end_run();
  if (const auto& to = state.address.proved()) seal(session, path, *to, message);
}

void Link::try_runs(LocalTime now, PathState& path) {
  const std::optional<Address>& to = path.address.proved();
  if (!to || !endpoint_.network.joins_runs() || !path.runs.begin_trial(now)) return;
  const Bytes padding(RunTrust::kPaddingBytes);
  for (const bool in_run : {true, false}) {
    const Bytes trial = encode_message(wire::MessageType::kTrial, wire::Trial{in_run});
    // The datagrams of a run are of one size.
    const Bytes filler = encode_message(wire::MessageType::kFiller, wire::Trial{in_run});
    for (int tries = 0; tries < RunTrust::kTries; ++tries) {
      endpoint_.network.end_run();
      // Some drivers pass only the first of a run, so that one proves nothing.
      if (in_run) {
        seal(*sending_, path.id, *to, filler, padding);
      }
      seal(*sending_, path.id, *to, trial, padding);
    }
  }
  endpoint_.network.end_run();
}

void Link::hear(LocalTime now, Session& session) {
  peer.last_heard = now;
  last_heard_on_ = &session;
  unanswered_since_ = kNever;
  if (!session.confirmed) {
    session.confirmed = true;
    if (session.created >= sending_->created) sending_ = &session;
  }
  session.heard_at = now;
  // The peer may have refused our newest session, never have had its finish, or have dropped it.
  if (!sending_->confirmed || doubted) sending_ = &session;
  if (sending_ == &session) doubted = false;
}

void Link::ping(LocalTime now) { send(now, encode(wire::Echo{}), {}); }

void Link::challenge(LocalTime now, Session& session, PathState& path, const Address& candidate) {
  if (const auto token = path.address.challenge(now, candidate, endpoint_.secrets)) {
    seal(session, path.id, candidate, encode(wire::Echo{wire::MessageType::kPing, *token}));
  }
}

bool Link::prune(LocalTime now) {
  const LocalTime newest = sessions_.back()->created;
  std::erase_if(sessions_, [&](const std::unique_ptr<Session>& session) {
    // After two handshakes at once, each end may go on sending on a different session.
    const bool in_use = session.get() == sending_ || session.get() == last_heard_on_ ||
                        now < session->heard_at + kSupersededLife;
    const bool outdated = session->their_issue != peer.certificate.issued;
    const bool drop = ((!in_use || outdated) && now > newest + kSupersededLife) ||
                      now > session->created + kLongestKeyLife ||
                      endpoint_.admission.is_revoked(peer.name(), session->their_issue);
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
  std::uint64_t sent = 0;
  for (const Session::Counts& counts : sending_->counts) sent += counts.sent;
  return sent > kRekeyPackets || now > sending_->created + age_limit ||
         sending_->our_issue != endpoint_.credentials.certificate.issued;
}

bool Link::sends_to(wire::Index their_index) const { return sending_->their_index == their_index; }

}  // namespace lockstep
