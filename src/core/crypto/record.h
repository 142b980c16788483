#pragma once

// The operator's decisions are signed and versioned, so any node may store one and pass it on, and
// none need be trusted for it. In core/control, "record" always means one of these.

#include <optional>

#include "core/crypto/credentials.h"

namespace lockstep {

enum class RecordKind : std::uint8_t { kRevocation, kPin, kBan, kLatency, kOffAir, kRights };

/// The longest argument of a page of the rights, which then fits in a packet.
inline constexpr size_t kMaxPageBytes = 1000;

/// A signed decision of the operator's. Of those with one kind, subject and feed, the highest
/// version stands.
struct ControlRecord {
  RecordKind kind = RecordKind::kRevocation;
  /// The node that is revoked, pinned or banned.
  std::string subject;
  /// A date, so that it rises without anything being stored. A revocation covers the subject's
  /// keys that were issued up to it.
  UtcTime version{};
  /// False undoes the control.
  bool in_force = true;
  /// The relay of a pin, or a page of the rights.
  std::string argument;
  Duration latency{};
  /// The source that signed it, for the feed in this certificate. Without one the admitting key
  /// did, for all feeds.
  std::optional<Certificate> issuer;
  Signature signature{};

  static ControlRecord revocation(const Authority& authority, std::string name,
                                  UtcTime issued_up_to);
  void sign_as(const Credentials& source);
  void sign_as(const Authority& authority);
  /// Empty for all feeds.
  [[nodiscard]] std::string feed() const { return issuer ? issuer->feed : std::string(); }
  /// Whether a key with the right to do so signed it, for the set of `ours`.
  [[nodiscard]] bool is_genuine(const Credentials& ours) const;

  bool operator==(const ControlRecord&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.kind, self.subject, self.version, self.in_force, self.argument,
                    self.latency, self.issuer, self.signature);
  }
};

/// What it says, in plain words.
std::string describe(const ControlRecord& record);

}  // namespace lockstep
