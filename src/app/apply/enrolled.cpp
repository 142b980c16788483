#include "app/apply/enrolled.h"

#include <fmt/format.h>

#include "app/keys/key_dates.h"
#include "app/keys/key_file.h"
#include "app/keys/own_secret.h"
#include "core/control/tickets.h"

namespace lockstep {
namespace {

struct UsedTicket {
  Ticket ticket;
  PublicHalf own;
};

std::vector<UsedTicket> used_tickets(const FactMap& facts, const PublicKey& authority) {
  std::vector<UsedTicket> used;
  for (const auto& [key, value] : facts.under(kTicketFacts)) {
    const Ticket ticket = unpack<Ticket>(*value).value_or(Ticket{});
    const std::optional<Claim> claim = facts.get<Claim>(claim_fact(ticket.key));
    if (claim && claim->ticket == ticket.key && claim->is_genuine() &&
        ticket.is_signed_by(authority))
      used.push_back({ticket, claim->own});
  }
  return used;
}

}  // namespace

void certify_enrolled(const FactMap& facts, const RevocationSet& revoked,
                      const Authority& authority, const Layout& layout, Admissions& list,
                      UtcTime now) {
  const KeyDates by_hand(layout.admitting_key);
  const std::vector<Certificate> before = list.hosts;
  for (const auto& [ticket, own] : used_tickets(facts, list.authority)) {
    const std::string& name = ticket.host;
    const auto listed = std::ranges::find(list.hosts, name, &Certificate::name);
    const std::filesystem::path file = layout.stem_of(name) += ".key";
    // A new certificate would undo a revocation, or a replacement. A renewal is neither.
    if (listed == list.hosts.end() || listed->role != Role::kEdge || !exists(file) ||
        lacks_secret(load_as_admitted(file)) || revoked.covers(name, ticket.issued) ||
        ticket.issued <= std::max(list.revoked_until(name), by_hand.revoked_until(name)) ||
        !parse_public_text(public_text(own)))
      continue;
    const Credentials key =
        admit_public_half(authority, name, Role::kEdge, own, std::max(now, listed->issued + 1ns),
                          std::max(now + kKeyLife, listed->expires + 1ns));
    write_whole(enrolled_file(layout, name), public_text(own), IfExists::kReplace);
    save_credentials(file, key);
    *listed = key.certificate;
  }
  if (list.hosts != before) list.save(Admissions::file_beside(layout.admitting_key));
}

Change change_to_retire(const FactMap& facts, const Authority& authority, const Admissions& list) {
  Change change;
  size_t retired = 0;
  for (const auto& [ticket, own] : used_tickets(facts, list.authority)) {
    const Certificate* key = list.find(ticket.host);
    if (key != nullptr && PublicHalf::of(*key) == own) {
      // The first key may have been renewed since the ticket was made.
      change.edits.push_back(
          {std::string(kRetiredFacts) + ticket.host,
           pack(ControlRecord::revocation(authority, ticket.host, key->issued - 1ns))});
      ++retired;
    } else if (ticket.issued > list.revoked_until(ticket.host)) {
      continue;
    }
    change.edits.push_back({ticket_fact(ticket.key)});
    change.edits.push_back({claim_fact(ticket.key)});
  }
  change.summary = fmt::format("enrolled hosts that now have only their own keys: {}", retired);
  return change;
}

}  // namespace lockstep
