#pragma once

// A host's part of the plan holds its secrets, and every server stores it. So it is sealed to the
// host's key, and then signed in pages like any record.

#include "core/control/record_set.h"

namespace lockstep {

struct SealedPart {
  UtcTime version{};
  std::string signed_by;
  Bytes box;
  /// Of the operator's key, if one signed it.
  std::optional<UtcTime> signer_issued;
  /// A later plan has been applied, whose part for this host is not here.
  bool is_outdated = false;

  /// Nothing if it was sealed to another key.
  [[nodiscard]] std::optional<Bytes> open(const Credentials& host) const;
  /// The latest that is `applied`. Nothing until all its pages are there.
  static std::optional<SealedPart> from_pages(RecordSet::Range pages,
                                              const RecordSet::Applied& applied);
};

/// `seed` is used once. Throws std::runtime_error if `content` is too long.
std::vector<ControlRecord> seal_part(ByteView content, const Certificate& host,
                                     const SecretSeed& seed, const Signer& signer, UtcTime version);

}  // namespace lockstep
