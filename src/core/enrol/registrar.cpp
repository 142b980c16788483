#include "core/enrol/registrar.h"

#include <fmt/format.h>

#include "core/control/part.h"

namespace lockstep {
namespace {

using enum EnrolmentAnswer::Kind;

constexpr size_t kMostWaiting = 256;
/// Each costs a signature's check.
constexpr size_t kRetiredInATick = 16;
/// A refusal goes by the date of so recent a vote.
constexpr Duration kDateHolds = 10s;

}  // namespace

bool Registrar::handle_datagram(LocalTime now, LineIndex line, const Address& from,
                                ByteView datagram) {
  if (datagram.size() < EnrolmentQuestion::kBytes || control_.log() == nullptr ||
      EnrolmentPacket{datagram[0]} != EnrolmentPacket::kQuestion)
    return false;
  const auto question = decode_body<EnrolmentQuestion>(datagram.subspan(1));
  if (!question) return false;
  // So that guesses do not crowd out the hosts that have a code.
  const bool is_known = control_.log()->facts().contains(ticket_fact(question->claim.ticket));
  if (!(is_known ? answers_ : strangers_).allow(now)) return is_known;
  const std::optional<Ticket> ticket = ticket_for(question->claim);
  EnrolmentAnswer reply = ticket ? answer(now, *question, *ticket) : EnrolmentAnswer{};
  reply.ticket = question->claim.ticket;
  const Bytes packet = encode_message(EnrolmentPacket::kAnswer, reply);
  std::ranges::copy(packet, network_.add_datagram(line, from, packet.size()).begin());
  return is_known;
}

std::optional<Ticket> Registrar::ticket_for(const Claim& claim) const {
  std::optional<Ticket> ticket = control_.log()->facts().get<Ticket>(ticket_fact(claim.ticket));
  const bool is_genuine = ticket && ticket->key == claim.ticket && claim.is_genuine() &&
                          ticket->is_signed_by(links_.credentials().authority);
  return is_genuine ? ticket : std::nullopt;
}

std::optional<EnrolmentAnswer::Kind> Registrar::standing_of(const Claim& claim,
                                                            const Ticket& ticket,
                                                            UtcTime date) const {
  if (links_.is_revoked({.name = ticket.host, .issued = ticket.issued})) return kRevoked;
  // The host that has used it may ask again, as when its disk was full.
  if (const auto first = control_.log()->facts().get<Claim>(claim_fact(ticket.key)))
    return first->own == claim.own ? kPage : kUsed;
  return date > ticket.expires ? std::optional(kExpired) : std::nullopt;
}

EnrolmentAnswer Registrar::answer(LocalTime now, const EnrolmentQuestion& question,
                                  const Ticket& ticket) {
  const Claim& claim = question.claim;
  const bool knows_date = date_ && now < date_->first + kDateHolds;
  const auto standing = standing_of(claim, ticket, knows_date ? date_->second : UtcTime{});
  if (!standing && waiting_.size() < kMostWaiting) waiting_.emplace(ticket.key, claim);
  if (standing != kPage) return {standing.value_or(kVoting)};
  constexpr size_t kPageBytes = EnrolmentAnswer::kPageBytes;
  const size_t pages = (ticket.box.size() / kPageBytes) + 1;
  const size_t page = question.page % pages;
  const ByteView rest = ByteView(ticket.box).subspan(page * kPageBytes);
  return {.kind = kPage,
          .page = static_cast<std::uint16_t>(page),
          .pages = static_cast<std::uint16_t>(pages),
          .sealed = seal_box(rest.first(std::min(rest.size(), kPageBytes)), claim.own.link_key,
                             secrets_.next())
                        .value_or(Bytes{})};
}

void Registrar::tick(LocalTime now) {
  if (control_.log() == nullptr) return;
  retire_keys(now);
  if (waiting_.empty() || is_voting_ || !votes_.allow(now)) return;
  is_voting_ = true;
  control_.serve(now, {.kind = DeskRequest::Kind::kSettle, .have = control_.log()->position()},
                 std::bind_front(&Registrar::propose, this));
}

// A claim that fails is dropped, since its host goes on asking.
void Registrar::propose(LocalTime now, const DeskAnswer& settled) {
  is_voting_ = false;
  const std::map<PublicKey, Claim> asked = std::exchange(waiting_, {});
  if (settled.outcome.kind != Outcome::Kind::kDone) return;
  date_ = {now, settled.date};
  std::vector<Claim> claims;
  std::vector<std::string> hosts;
  for (const auto& [key, claim] : asked) {
    const std::optional<Ticket> ticket = ticket_for(claim);
    if (!ticket || standing_of(claim, *ticket, settled.date)) continue;
    claims.push_back(claim);
    hosts.push_back(ticket->host);
  }
  if (claims.empty()) return;
  const Change change{.summary = fmt::format("enrolled: {}", fmt::join(hosts, ", ")),
                      .date = settled.date,
                      .nonce = secrets_.next_number(),
                      .claims = pack(claims)};
  const auto conclude = [this, summary = change.summary](LocalTime /*at*/, const DeskAnswer& vote) {
    is_voting_ = false;
    if (vote.outcome.kind == Outcome::Kind::kDone)
      events_.report({.name = "enrolled", .message = summary});
  };
  try {
    SignedEntry entry = control_.log()->draft(change, links_.credentials());
    is_voting_ = true;
    control_.serve(now, {.kind = DeskRequest::Kind::kPropose, .entry = std::move(entry)}, conclude);
  } catch (const RefusedChange& refusal) {
    events_.report({Severity::kWarning, "enrolment_refused", refusal.what()});
  }
}

// The set holds too few revocations for one of each host, so these never leave the servers.
void Registrar::retire_keys(LocalTime now) {
  if (reviewed_ == control_.log()->position()) return;
  size_t checked = 0;
  for (const auto& [key, value] : control_.log()->facts().under(kRetiredFacts)) {
    if (std::exchange(retired_[key], value) == value) continue;
    const std::optional<ControlRecord> record = unpack<ControlRecord>(*value);
    if (record && record->kind == RecordKind::kRevocation &&
        record->is_genuine(links_.credentials()))
      links_.revoke(now, node_id(record->subject), record->version);
    if (++checked == kRetiredInATick) return;
  }
  reviewed_ = control_.log()->position();
}

}  // namespace lockstep
