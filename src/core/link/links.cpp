#include "core/link/links.h"

#include <fmt/format.h>

#include "core/base/ensure.h"
#include "core/base/host_name.h"
#include "core/link/dialer.h"
#include "core/link/opening.h"
#include "core/link/responder.h"

namespace lockstep {
namespace {

constexpr Duration kSweepInterval = 1s;
constexpr Duration kDropReportInterval = 10s;
constexpr Duration kExpiryNotice = 24h * 30;
/// A host that is refused tries again every few seconds for as long as it runs.
constexpr Duration kDuplicateMemory = 10s;
/// For a server to tell of a duplicate, despite some loss.
constexpr Duration kTimeToTell = 5s;

/// A source's certificates for its other feeds bear its name too.
void rename(Credentials& credentials, const std::string& name) {
  credentials.certificate.name = name;
  for (Certificate& further : credentials.feeds) further.name = name;
}

}  // namespace

class Links::State {
 public:
  State(Endpoint own, LinkListener& listener)
      : endpoint(std::move(own)),
        table(endpoint, listener),
        responder(endpoint),
        dialer(endpoint, table) {}

  void handle_handshake(LocalTime now, const Remote& from, ByteView datagram) {
    Reader reader(datagram);
    const auto header = reader.take<wire::Header>();
    const wire::Index index = header.index();
    switch (header.type()) {
      case wire::PacketType::kInitiation:
        responder.handle_initiation(now, from, index, reader.rest());
        break;
      case wire::PacketType::kRefusal:
        dialer.handle_refusal(now, index, reader.rest());
        break;
      case wire::PacketType::kCookie:
        dialer.handle_cookie(now, from.line, index, reader.rest());
        break;
      case wire::PacketType::kResponse:
        dialer.handle_response(now, from.line, index, reader.rest());
        break;
      case wire::PacketType::kFinish:
        handle_finish(now, index, reader.rest());
        break;
      case wire::PacketType::kUnknownSession:
        dialer.handle_unknown_session(now, from.address, index);
        break;
      case wire::PacketType::kNotice:
        table.handle_notice(now, index, reader.rest());
        break;
      default:
        ++endpoint.counters.dropped_malformed;
    }
  }

  void sweep(LocalTime now) {
    next_sweep = now + kSweepInterval;
    responder.forget_old(now);
    table.sweep(now);
    for (const Link* link : table.all()) {
      if (!link->visitor && link->needs_new_keys(now)) dialer.renew(now, *link);
    }
    report_drops(now);
    warn_of_expiry(now);
    wipe_stack();
  }

  [[nodiscard]] const PathState* find(const Path& path) const {
    Link* link = table.find(path.peer);
    return link == nullptr ? nullptr : link->find(path);
  }

  Endpoint endpoint;
  LinkTable table;
  Responder responder;
  Dialer dialer;
  LocalTime next_sweep = kNever;
  size_t renamings = 0;
  LocalTime name_free_since = kNever;

  void go_on_as(LocalTime now, const std::string& name) {
    table.end_all(now);
    dialer.forget_all();
    responder.forget_old(kNever);
    endpoint.name_taken_at = kLongAgo;
    name_free_since = kNever;
    rename(endpoint.credentials, name);
  }

 private:
  /// Any packet shows the initiator that its finish has arrived.
  static void confirm(Session& session) {
    session.link.reply(session, session.first_path, encode(wire::Echo{wire::MessageType::kPong}));
  }

  void handle_finish(LocalTime now, wire::Index index, ByteView body) {
    const auto named = endpoint.indexes.find(index);
    if (named != endpoint.indexes.end() && named->second != nullptr) {
      // A repeat: the initiator has not yet heard from us on this session.
      Session& session = *named->second;
      if (body.size() >= NoiseHandshake::kFinishOverhead && now > session.created &&
          now < session.created + 5s && endpoint.stranger_answers.allow(now)) {
        confirm(session);
      } else if (now > session.created) {
        ++endpoint.counters.dropped_replayed;
      }
      return;
    }
    std::optional<LinkAgreement> agreement = responder.handle_finish(now, index, body, table);
    if (!agreement) return;
    const auto [session, is_new_peer] = table.install(now, std::move(*agreement), true, false);
    if (session == nullptr) return;
    confirm(*session);
    if (is_new_peer) table.announce(now, session->link);
  }

  void report_drops(LocalTime now) {
    const LinkCounters& counters = endpoint.counters;
    const std::uint64_t malformed = counters.dropped_malformed - reported_.dropped_malformed;
    const std::uint64_t forged = counters.dropped_forged - reported_.dropped_forged;
    if (malformed + forged == 0 || !drop_reports_.allow(now)) return;
    endpoint.events.report(
        {Severity::kWarning,
         "packets_dropped",
         fmt::format("dropped {} packets that were not Lockstep's and {} that were forged or "
                     "damaged",
                     malformed, forged),
         {{"malformed", malformed},
          {"forged", forged},
          {"replayed", counters.dropped_replayed - reported_.dropped_replayed},
          {"stale", counters.dropped_stale - reported_.dropped_stale}}});
    reported_ = counters;
  }

  void warn_of_expiry(LocalTime now) {
    const Certificate& own = endpoint.credentials.certificate;
    const std::optional<UtcTime> date = endpoint.admission.likeliest_date(now);
    if (!date) return;
    const Duration left = own.expires - *date;
    // A key that follows one from a wrong year bears that year as its issue.
    const Duration life = own.issued < own.expires ? own.expires - own.issued : kForever;
    if (left > std::min<Duration>(kExpiryNotice, life / 3) ||
        now < warned_of_expiry_ + (left > 24h ? 24h : 1h)) {
      return;
    }
    warned_of_expiry_ = now;
    endpoint.events.report(
        {left > 0ns ? Severity::kWarning : Severity::kError,
         "key_expiring",
         fmt::format("this node's key {} {}; renew it with `lockstep keys admit --replace`, then "
                     "run `lockstep reload`",
                     left > 0ns ? "expires" : "expired", date_text(own.expires)),
         {{"seconds_left", std::int64_t{left / 1s}}}});
  }

  LocalTime warned_of_expiry_ = kLongAgo;
  LinkCounters reported_;
  RateLimit drop_reports_{kDropReportInterval};
};

Links::Links(Credentials credentials, std::string region, const SecretSeed& seed,
             DatagramSink& network, LinkListener& listener, EventSink& events, Presence presence,
             std::vector<LineSettings> lines)
    : state_(std::make_unique<State>(Endpoint(std::move(credentials), std::move(region), seed,
                                              network, events, presence, std::move(lines)),
                                     listener)) {}

Links::~Links() = default;

void Links::dial(LocalTime now, const Address& address, Urgency urgency) {
  state_->dialer.dial(now, address, urgency);
}

bool Links::send(LocalTime now, NodeId to, ByteView head, ByteView body) {
  Link* link = state_->table.find_to_send(to);
  return link != nullptr && link->send(now, head, body);
}

bool Links::send(LocalTime now, Path path, ByteView head, ByteView body) {
  Link* link = state_->table.find_to_send(path.peer);
  return link != nullptr && link->send(now, path, head, body);
}

bool Links::send_run(LocalTime now, Path path, const MessageRun& run) {
  Link* link = state_->table.find_to_send(path.peer);
  return link != nullptr && link->send(now, path, run);
}

std::vector<Path> Links::paths(NodeId peer) const {
  std::vector<Path> open;
  if (Link* link = state_->table.find(peer)) {
    for (const PathState& path : link->paths()) {
      if (path.is_open()) open.push_back(path.id);
    }
  }
  return open;
}

std::optional<Path> Links::main_path(NodeId peer) const {
  const Link* link = state_->table.find(peer);
  return link == nullptr ? std::nullopt : std::optional(link->main_path());
}

std::optional<Address> Links::address_of(Path path) const {
  const PathState* found = state_->find(path);
  return found == nullptr ? std::nullopt : found->address.proved();
}

bool Links::works(LocalTime now, Path path) const {
  const PathState* found = state_->find(path);
  return found != nullptr && found->works(now);
}

bool Links::is_full(Path path) const {
  const std::optional<Address> to = address_of(path);
  return to && state_->endpoint.network.is_full(path.line, *to);
}

const std::vector<LineSettings>& Links::lines() const { return state_->endpoint.lines; }

void Links::set_line_address(LineIndex line, std::optional<Address> address) {
  if (std::exchange(state_->endpoint.lines.at(line).address, address) == address || !address)
    return;
  for (Link* link : state_->table.all()) link->try_afresh(line);
}

void Links::handle_datagram(LocalTime now, LocalTime arrived, LineIndex line, const Address& from,
                            MutableBytes datagram, KeySerial opened_by) {
  ensure(line < lines().size(), "a datagram arrives by one of the node's lines");
  LinkCounters& counters = state_->endpoint.counters;
  ++counters.packets_received;
  counters.bytes_received += datagram.size();
  counters.lines[line].bytes_received += datagram.size();
  if (!datagram.empty() && wire::PacketType{datagram[0]} == wire::PacketType::kData) {
    state_->table.handle_data(now, arrived, {line, from}, datagram, opened_by);
  } else {
    state_->next_sweep = std::min(state_->next_sweep, now + kSweepInterval);
    state_->handle_handshake(now, {line, from}, datagram);
  }
}

std::optional<LentKey> Links::lend_key(std::uint32_t index) const {
  const auto named = state_->endpoint.indexes.find(index);
  if (named == state_->endpoint.indexes.end() || named->second == nullptr) return std::nullopt;
  return LentKey{named->second->opener.with_own_context(), named->second->serial};
}

void Links::advance(LocalTime now) {
  if (now >= state_->next_sweep) state_->sweep(now);
  state_->dialer.advance(now);
  state_->table.advance(now);
}

LocalTime Links::next_wake() const {
  return std::min({state_->next_sweep, state_->dialer.next_wake(), state_->table.next_wake()});
}

void Links::set_date(LocalTime now, UtcTime date) {
  state_->endpoint.admission.set_source_date(RunningDate::from(now, date));
}

void Links::set_host_date(LocalTime now, UtcTime date) {
  state_->endpoint.admission.set_host_date(now, date);
}

std::vector<UtcTime> Links::peer_dates(LocalTime now, NodeId except) const {
  std::vector<UtcTime> dates;
  for (const Link* link : state_->table.all()) {
    if (link->host_date && !link->visitor && link->peer.id != except) {
      dates.push_back(link->host_date->at(now));
    }
  }
  return dates;
}

std::optional<UtcTime> Links::agreed_date(LocalTime now) const {
  return state_->endpoint.admission.agreed_date(now);
}

void Links::revoke(LocalTime now, NodeId node, UtcTime issued) {
  state_->endpoint.admission.revoke(node, issued);
  state_->next_sweep = now;
}

bool Links::is_revoked(const Certificate& certificate) const {
  return state_->endpoint.admission.is_revoked(certificate.name, certificate.issued);
}

bool Links::is_expired_source(const Certificate& certificate) const {
  return state_->endpoint.admission.is_expired_source(certificate);
}

void Links::replace_credentials(LocalTime now, Credentials credentials) {
  Endpoint& endpoint = state_->endpoint;
  const Certificate& old = endpoint.credentials.certificate;
  const Certificate& fresh = credentials.certificate;
  if (credentials.authority != endpoint.credentials.authority || fresh.feed != old.feed ||
      fresh.name != key_name(old.name) || fresh.role != old.role) {
    throw std::invalid_argument(
        fmt::format("the new key is not for the {} {} of this feed; that change needs a restart",
                    to_string(old.role), old.name));
  }
  rename(credentials, old.name);
  if (fresh == old) {
    endpoint.credentials.sources_secret = credentials.sources_secret;
    return;
  }
  const std::optional<UtcTime> date = endpoint.admission.likeliest_date(now);
  if (date > fresh.expires && fresh.expires < old.expires) {
    throw std::invalid_argument("the new key expired at " + date_text(fresh.expires));
  }
  if (is_revoked(fresh)) throw std::invalid_argument("the new key is revoked");
  // Peers go by a node's latest key, for as long as they accept that.
  if (fresh.issued <= old.issued && date <= old.expires) {
    throw std::invalid_argument("the new key was not issued later than the one in use");
  }
  endpoint.credentials = std::move(credentials);
  endpoint.link_key = endpoint.credentials.link_key();
  endpoint.admission.set_own_issue(endpoint.credentials.certificate.issued);
  state_->next_sweep = now;
}

bool Links::is_name_taken(LocalTime now) const {
  return now < state_->endpoint.name_taken_at + kDuplicateMemory;
}

void Links::take_another_name(LocalTime now) {
  Endpoint& endpoint = state_->endpoint;
  const std::string old = endpoint.credentials.certificate.name;
  const std::string key(key_name(old));
  const size_t held = std::ranges::find(kHostMarks, old.substr(key.size())) - kHostMarks.begin();
  // Once all names have been tried it goes by chance, or two hosts could move together for ever.
  const size_t others = kHostMarks.size() - 1;
  const size_t step =
      state_->renamings++ < others ? 1 : 1 + (endpoint.secrets.next_number() % others);
  const std::string name = key + std::string(kHostMarks.at((held + step) % kHostMarks.size()));
  state_->go_on_as(now, name);
  endpoint.events.report(
      {Severity::kWarning,
       "renamed",
       fmt::format("another host runs as {}, so this one goes on as {}", old, name),
       {{"name", name}}});
}

bool Links::is_own_name_free(LocalTime now) {
  const std::string& name = credentials().certificate.name;
  if (name == key_name(name)) return false;
  // A server says so for as long as it hears both hosts.
  LocalTime heard_at = kLongAgo;
  for (const Peer* peer : peers()) {
    if (peer->role() != Role::kEdge) heard_at = std::max(heard_at, peer->last_heard);
  }
  LocalTime& since = state_->name_free_since;
  since = duplicate(now) || now > heard_at + kTimeToTell ? kNever : std::min(since, now);
  return since != kNever && heard_at > since + kTimeToTell;
}

void Links::take_own_name(LocalTime now) {
  const std::string name(key_name(credentials().certificate.name));
  state_->go_on_as(now, name);
  state_->endpoint.events.report(
      {Severity::kInfo,
       "renamed",
       fmt::format("no other host runs as {} any more, so this one does", name),
       {{"name", name}}});
}

void Links::receive_visitors(LinkListener& listener) { state_->table.receive_visitors(listener); }

const Peer* Links::find(NodeId id) const {
  const Link* link = state_->table.find(id);
  return link == nullptr || link->visitor ? nullptr : &link->peer;
}

const Peer* Links::find(const Address& address) const {
  const Link* link = state_->dialer.link_at(address);
  return link == nullptr ? nullptr : &link->peer;
}

std::vector<const Peer*> Links::peers() const {
  std::vector<const Peer*> peers;
  for (const Link* link : state_->table.all()) {
    if (!link->visitor) peers.push_back(&link->peer);
  }
  return peers;
}

const Credentials& Links::credentials() const { return state_->endpoint.credentials; }

std::optional<Duplicate> Links::duplicate(LocalTime now) const {
  const Endpoint& endpoint = state_->endpoint;
  return now < endpoint.duplicate_seen_at + kDuplicateMemory ? std::optional(endpoint.duplicate)
                                                             : std::nullopt;
}

const LinkCounters& Links::counters() const { return state_->endpoint.counters; }

}  // namespace lockstep
