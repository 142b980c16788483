#pragma once

// Checks one signer's Ed25519 signatures in about half the time, from multiples of its key that are
// worked out beforehand (journal/signatures-by-tables.md).
//
// It accepts exactly what libsodium accepts, so that two edges can never disagree about a frame:
// RFC 8032's equation without the cofactor, compared as bytes. All arithmetic is libdecaf's and
// libsodium's. Nothing here is secret, so nothing need take constant time.

#include <memory>

#include "core/crypto/primitives.h"

namespace lockstep {

class KeyTable {
 public:
  /// Null unless `key` is a point of the prime order, as every honestly made key is. It takes as
  /// long as six checks without it, and 210 kB.
  static std::shared_ptr<const KeyTable> of(const PublicKey& key);

  virtual ~KeyTable() = default;
  [[nodiscard]] virtual bool verify(ByteView text, const Signature& signature) const = 0;
};

}  // namespace lockstep
