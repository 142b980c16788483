#pragma once

// A host's part of the plan holds its secrets, and every server stores it. So it is sealed to the
// host's key. It is signed in pages that each fit a packet, so that a host whose key has expired,
// and which can therefore have no link, can still be sent its renewal.

#include "core/crypto/record.h"

namespace lockstep {

struct SealedPart {
  /// The serial of the table that it came with.
  UtcTime version{};
  std::string signed_by;
  Bytes box;
  /// The date of the operator's key, if one signed it.
  std::optional<UtcTime> signer_issued;
  /// An operator has applied a later one, and has since been revoked.
  bool is_outdated = false;

  /// Nothing if it was sealed to another key.
  [[nodiscard]] std::optional<Bytes> open(const Credentials& host) const;
  /// Nothing unless they are all the pages of one part, in order. It checks no signature.
  static std::optional<SealedPart> from_pages(std::span<const ControlRecord> pages);
};

/// What SealedPart::open() opens. `seed` is used once. Nothing if that key is weak.
std::optional<Bytes> seal_box(ByteView content, const PublicKey& link_key, const SecretSeed& seed);

/// `seed` is used once. Throws std::runtime_error if `content` is too long.
std::vector<ControlRecord> seal_part(ByteView content, const Certificate& host,
                                     const SecretSeed& seed, const Signer& signer, UtcTime version);

}  // namespace lockstep
