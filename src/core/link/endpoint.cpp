#include "core/link/endpoint.h"

#include <fmt/format.h>
#include <sodium/crypto_verify_16.h>

#include <algorithm>

#include "core/base/ensure.h"

namespace lockstep {

IndexLease::IndexLease(IndexTable& table, SecretSource& secrets) : table_(&table) {
  while (index_ == 0 || !table.try_emplace(index_, nullptr).second) {
    index_ = secrets.next_number() & wire::kIndexMask;
  }
}

IndexLease::~IndexLease() {
  if (table_ != nullptr) table_->erase(index_);
}

Endpoint::Endpoint(Credentials own, std::string own_region, const SecretSeed& seed,
                   DatagramSink& sink, EventSink& event_sink, Presence own_presence,
                   std::vector<LineSettings> own_lines)
    : credentials(std::move(own)),
      link_key(credentials.link_key()),
      region(std::move(own_region)),
      presence(own_presence),
      lines(std::move(own_lines)),
      secrets(keyed_digest(seed, bytes_of("links"))),
      boot(secrets.next_number()),
      prologue(
          digest_of(encode(wire::Preamble{}, credentials.certificate.feed, credentials.authority))),
      network(sink),
      events(event_sink) {
  ensure(!lines.empty() && lines.size() <= kMaxLines, "a node has one to four lines");
  const Certificate& certificate = credentials.certificate;
  admission.set_own_issue(certificate.issued);
  if (std::max({certificate.feed.size(), certificate.name.size(), region.size()}) > kMaxNameBytes) {
    throw std::invalid_argument(
        fmt::format("a feed, node or region name is longer than {} bytes", kMaxNameBytes));
  }
}

void Endpoint::transmit(const Remote& to, ByteView datagram) {
  std::ranges::copy(datagram, add_datagrams(to, datagram.size(), 1).begin());
}

void Endpoint::answer_stranger(LocalTime now, const Remote& to, ByteView datagram) {
  if (stranger_answers.allow(now)) transmit(to, datagram);
}

void Endpoint::warn(LocalTime now, std::string_view name, std::string message,
                    const Address& address) {
  if (!warnings.allow(now)) return;
  events.report({Severity::kWarning, name, std::move(message), {{"address", address.to_string()}}});
}

wire::Mac Endpoint::ticket_for(const PublicKey& ephemeral) const {
  return short_mac(prologue, ephemeral);
}

Bytes Endpoint::hello(LocalTime now, wire::Index index, LineIndex line) {
  first_hello_at = std::min(first_hello_at, now);
  wire::Hello ours{.certificate = credentials.certificate,
                   .region = region,
                   .boot = boot,
                   .age = now - first_hello_at,
                   .visitor = presence == Presence::kVisitor,
                   .index = index,
                   .lines = {.count = line_count()},
                   .line = line,
                   .can_vote = true};
  for (size_t each = 0; each < lines.size(); ++each) {
    if (lines[each].costly) ours.lines.costly |= 1U << each;
  }
  if (const auto& date = admission.host_date()) ours.host_date = date->at(now);
  return encode_body(ours);
}

wire::LineAddresses Endpoint::line_addresses() const {
  wire::LineAddresses addresses;
  std::ranges::transform(lines, addresses.of_line.begin(), &LineSettings::address);
  return addresses;
}

std::optional<wire::Reason> Endpoint::objection(LocalTime now, const wire::Hello& theirs,
                                                const PublicKey& identity) const {
  const Certificate& certificate = theirs.certificate;
  if (certificate.link_key != identity || theirs.region.size() > kMaxNameBytes ||
      !certificate.is_signed_by(credentials.authority)) {
    return wire::Reason::kAuthority;
  }
  if (theirs.lines.count > kMaxLines || theirs.line >= theirs.lines.count) {
    return wire::Reason::kOtherVersion;
  }
  if (!theirs.levels.overlap({})) return wire::Reason::kLevel;
  if (certificate.feed != credentials.certificate.feed) return wire::Reason::kFeed;
  if (certificate.id() == credentials.certificate.id() && !theirs.visitor &&
      presence == Presence::kMember) {
    return wire::Reason::kSameName;
  }
  return admission.objection(now, certificate, host_date_of(now, theirs));
}

void Endpoint::note_refusal(LocalTime now, std::string_view who, const Address& address,
                            wire::Reason reason) {
  ++counters.handshakes_refused;
  if (reason == wire::Reason::kDuplicate) return;  // It has an event of its own.
  warn(now, "peer_refused",
       fmt::format("refused {} at {} because {}", who, address.to_string(), explain(reason)),
       address);
}

void Endpoint::note_rejection(LocalTime now, const Address& address, const wire::Refusal& refusal) {
  std::string message = fmt::format("the node at {} says that it refused this one because {}",
                                    address.to_string(), explain(refusal.reason));
  if (refusal.reason == wire::Reason::kOtherVersion) {
    message += fmt::format(" (there {}, here {})", refusal.version, wire::kVersion);
  } else if (refusal.reason == wire::Reason::kFeed) {
    message += fmt::format(" (here \"{}\")", credentials.certificate.feed);
  }
  warn(now, "refused_by_peer", std::move(message), address);
}

wire::Mac short_mac(const SecretSeed& key, ByteView message) {
  Bytes keyed = encode(key);
  Writer(keyed).raw(message);
  return Reader(digest_of(keyed)).take<wire::Mac>();
}

bool same_mac(const wire::Mac& left, const wire::Mac& right) {
  return crypto_verify_16(left.data(), right.data()) == 0;
}

std::optional<RunningDate> host_date_of(LocalTime now, const wire::Hello& hello) {
  if (!hello.host_date) return std::nullopt;
  return RunningDate::from(now, *hello.host_date);
}

}  // namespace lockstep
