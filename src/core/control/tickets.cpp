#include "core/control/tickets.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep {
namespace {

constexpr std::string_view kTicketPurpose = "lockstep ticket";
constexpr std::string_view kClaimPurpose = "lockstep claim";

Bytes signed_part(const Ticket& ticket) {
  return pack(ticket.host, ticket.key, ticket.issued, ticket.expires, digest_of(ticket.box));
}

}  // namespace

void Ticket::sign_as(const Authority& authority) {
  signature = SigningKey(authority.secret).sign(kTicketPurpose, signed_part(*this));
}

bool Ticket::is_signed_by(const PublicKey& authority) const {
  return verify(authority, kTicketPurpose, signed_part(*this), signature);
}

Claim Claim::by(const SigningKey& ticket, const PublicHalf& own) {
  return {ticket.public_key(), own, ticket.sign(kClaimPurpose, encode(own))};
}

bool Claim::is_genuine() const { return verify(ticket, kClaimPurpose, encode(own), signature); }

std::string ticket_fact(const PublicKey& ticket) {
  return fmt::format("{}{:02x}", kTicketFacts, fmt::join(ticket, ""));
}

std::string claim_fact(const PublicKey& ticket) {
  return fmt::format("claim/{:02x}", fmt::join(ticket, ""));
}

std::vector<Edit> edits_for_claims(ByteView claims, const FactMap& facts) {
  const std::optional<std::vector<Claim>> list = unpack<std::vector<Claim>>(claims);
  if (!list) throw RefusedChange("its claims cannot be read");
  std::vector<Edit> edits;
  for (const Claim& claim : *list) {
    const std::string key = claim_fact(claim.ticket);
    if (!facts.contains(ticket_fact(claim.ticket)) || !claim.is_genuine())
      throw RefusedChange("no ticket has that code");
    if (facts.contains(key) || std::ranges::count(edits, key, &Edit::key) > 0)
      throw RefusedChange("that code has been used");
    edits.push_back({key, pack(claim)});
  }
  return edits;
}

}  // namespace lockstep
