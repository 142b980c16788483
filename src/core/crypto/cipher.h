#pragma once

#include <memory>

#include "core/crypto/gcm.h"

namespace lockstep {

/// AES-256-GCM under one key, with the Noise framework's nonces. Both calls work in place on text
/// followed by kTagBytes for the tag, and allocate nothing. A copy keeps the key alive and shares
/// its context, so only one thread at a time may use any of them.
class Cipher {
 public:
  explicit Cipher(const SecretSeed& key);
  explicit Cipher(std::shared_ptr<Gcm> gcm) : gcm_(std::move(gcm)) {}

  /// The same key, for another thread.
  [[nodiscard]] Cipher with_own_context() const { return Cipher(gcm_->clone()); }

  /// No nonce may be used twice.
  void seal(std::uint64_t nonce, MutableBytes text_and_tag, ByteView associated = {});
  /// On failure the text is garbage.
  [[nodiscard]] bool open(std::uint64_t nonce, MutableBytes text_and_tag, ByteView associated = {});

 private:
  std::shared_ptr<Gcm> gcm_;
};

}  // namespace lockstep
