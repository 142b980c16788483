#pragma once

// What the log holds so that a blank host can join by a code; see enrol/code.h. These facts stay
// with the servers:
//
//   ticket/KEY    the Ticket that the admitting key signed for one host
//   claim/KEY     the one Claim that has used it up
//   retired/HOST  a revocation of the key that the host began with
//
// Any operator can write a fact, so each bears its own signature.

#include "core/crypto/public_half.h"
#include "core/log/log.h"

namespace lockstep {

inline constexpr std::string_view kTicketFacts = "ticket/";
inline constexpr std::string_view kRetiredFacts = "retired/";

struct Ticket {
  std::string host;
  /// Follows from the code, and checks a Claim.
  PublicKey key{};
  /// The date of the host's key that is in the box.
  UtcTime issued{};
  UtcTime expires{};
  /// Only the code opens it.
  Bytes box;
  Signature signature{};

  void sign_as(const Authority& authority);
  [[nodiscard]] bool is_signed_by(const PublicKey& authority) const;
  static auto fields(auto& self) {
    return std::tie(self.host, self.key, self.issued, self.expires, self.box, self.signature);
  }
};

/// Whoever has the code names the key that the host has made.
struct Claim {
  PublicKey ticket{};
  PublicHalf own;
  Signature signature{};

  static Claim by(const SigningKey& ticket, const PublicHalf& own);
  [[nodiscard]] bool is_genuine() const;
  static constexpr bool kIsFrozen = true;
  static auto fields(auto& self) { return std::tie(self.ticket, self.own, self.signature); }
};

std::string ticket_fact(const PublicKey& ticket);
std::string claim_fact(const PublicKey& ticket);

/// For Change::claims. Throws RefusedChange unless each is the first for a ticket in `facts`.
std::vector<Edit> edits_for_claims(ByteView claims, const FactMap& facts);

}  // namespace lockstep
