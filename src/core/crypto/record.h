#pragma once

// A record is signed by itself, so any node may store one and pass it on. Revocations and the pages
// of a host's part are records. Controls and tables of rights were too, before the log of decisions
// (see log/log.h), and an unsigned record is still how a control is named.

#include <optional>
#include <variant>

#include "core/crypto/credentials.h"

namespace lockstep {

enum class RecordKind : std::uint8_t {
  kRevocation,
  kPin,
  kBan,
  kLatency,
  kOffAir,
  kRights,
  /// The table of rights with this version replaces all earlier ones, even unknown to its maker.
  kOverruling,
  kPart,
  kSlateOn
};

/// The longest argument of a page, of the rights or of a host's part of the plan. With it, a record
/// that the admitting key signed fits in a packet. An operator's certificate takes some of the
/// room.
inline constexpr size_t kMaxPageBytes = 1000;

/// An operator's key bears a name that no node can have. It may sign all that the admitting key
/// may, but for certificates and revocations.
inline constexpr char kOperatorMark = '@';
[[nodiscard]] inline bool is_operator(std::string_view name) {
  return name.starts_with(kOperatorMark);
}

/// The admitting key, or an operator's.
using Signer = std::variant<Authority, Credentials>;

/// Of those with one kind, subject and feed, the highest version stands.
struct ControlRecord {
  RecordKind kind = RecordKind::kRevocation;
  /// The node that is revoked, pinned or banned. For a part, "NODE/PAGE".
  std::string subject;
  /// A date, so that it rises without anything being stored. A revocation covers the subject's
  /// keys that were issued up to it.
  UtcTime version{};
  /// False undoes the control.
  bool in_force = true;
  /// The relay of a pin, or a page.
  std::string argument;
  Duration latency{};
  /// The source that signed it, for the feed in this certificate, or the operator, for all feeds.
  /// Without one the admitting key did, for all feeds.
  std::optional<Certificate> issuer;
  Signature signature{};

  static ControlRecord revocation(const Authority& authority, std::string name,
                                  UtcTime issued_up_to);
  /// A revocation which also says that the server has a later key, and so is not gone.
  static ControlRecord rotation(const Authority& authority, const Certificate& kept);
  [[nodiscard]] bool is_rotation() const {
    return kind == RecordKind::kRevocation && !argument.empty();
  }
  void sign_as(const Credentials& source);
  void sign_as(const Authority& authority);
  void sign_as(const Signer& signer);
  /// Empty for all feeds.
  [[nodiscard]] std::string feed() const {
    return issuer && !is_operator(issuer->name) ? issuer->feed : std::string();
  }
  [[nodiscard]] bool is_of_rights() const {
    return kind == RecordKind::kRights || kind == RecordKind::kOverruling;
  }
  [[nodiscard]] bool is_page() const { return is_of_rights() || kind == RecordKind::kPart; }
  /// A pin, ban, latency, off-air or slate, or the undoing of one.
  [[nodiscard]] bool is_control() const { return kind != RecordKind::kRevocation && !is_page(); }
  [[nodiscard]] std::string signed_by() const {
    return issuer ? issuer->name : "the admitting key";
  }
  /// Whether a key with the right to do so signed it, for the set of `ours`.
  [[nodiscard]] bool is_genuine(const Credentials& ours) const;

  bool operator==(const ControlRecord&) const = default;
  static constexpr bool kIsFrozen = true;
  static auto fields(auto& self) {
    return std::tie(self.kind, self.subject, self.version, self.in_force, self.argument,
                    self.latency, self.issuer, self.signature);
  }
};

/// How long an argument may be, so that the record fits in a packet.
size_t page_room(const Signer& signer);

/// What it says, in plain words.
std::string describe(const ControlRecord& record);

}  // namespace lockstep
