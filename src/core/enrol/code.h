#pragma once

// How a blank host joins by a code, while the admitting key stays off the network.
//
// The desk seals the host's folder under the code, and puts that into the log as a Ticket. The host
// makes a secret, and signs its public half with a key that follows from the code. The keepers vote
// that Claim in, once, and a server then hands over the box, sealed again to the claimed key.
//
// Only the admitting key can certify the host's own key, and it has not seen that yet. So the host
// begins with the key in the box. The next `apply` certifies its own, and retires the first
// (journal/enrolment.md).

#include "core/control/tickets.h"

namespace lockstep {

struct HostFolder {
  /// The texts of node.toml and node.key.
  std::string settings;
  std::string key;

  bool operator==(const HostFolder&) const = default;
  static auto fields(auto& self) { return std::tie(self.settings, self.key); }
};

/// 128 bits of a keyed hash of the set's public key. So not even someone who has seen a code can
/// lead its host into another set.
class EnrolmentCode {
 public:
  /// A folder's box may be so long.
  static constexpr size_t kLongestBox = 1'000'000;

  /// `seed` is used once. Throws std::runtime_error if the folder is too long.
  static std::pair<EnrolmentCode, Ticket> issue(const Authority& authority, const Certificate& host,
                                                const HostFolder& folder, UtcTime expires,
                                                const SecretSeed& seed);
  /// In either case, and with or without its dashes.
  static std::optional<EnrolmentCode> parse(std::string_view text);

  [[nodiscard]] std::string text() const;
  [[nodiscard]] Claim claim(const PublicHalf& own) const;
  /// Nothing unless the key that the code pins has signed it.
  [[nodiscard]] std::optional<HostFolder> open(Bytes box) const;

 private:
  using Bits = std::array<std::uint8_t, 16>;

  explicit EnrolmentCode(const Bits& bits) : bits_(bits) {}
  EnrolmentCode(const SecretSeed& salt, const PublicKey& authority);
  [[nodiscard]] SecretSeed key_for(std::string_view use) const;

  Bits bits_;
};

}  // namespace lockstep
