#pragma once

// Every packet is sealed once for each child, so the cipher's cost for a short message counts.
// Hence a choice of two libraries, which give the same bytes.

#include <memory>

#include "core/crypto/primitives.h"

namespace lockstep {

inline constexpr size_t kTagBytes = 16;

/// One library's AES-256-GCM under one key. Both calls work in place.
class Gcm {
 public:
  using Iv = std::array<std::uint8_t, 12>;
  using Tag = std::span<std::uint8_t, kTagBytes>;

  virtual ~Gcm() = default;
  virtual void seal(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) = 0;
  virtual bool open(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) = 0;
  /// The same key, with a context of its own.
  [[nodiscard]] virtual std::shared_ptr<Gcm> clone() const = 0;
};

/// Runs anywhere.
std::shared_ptr<Gcm> make_openssl_gcm(const SecretSeed& key);
/// Several times as fast for a packet, but null unless this is an x86-64 with AES instructions.
std::shared_ptr<Gcm> make_ipsec_mb_gcm(const SecretSeed& key);

}  // namespace lockstep
