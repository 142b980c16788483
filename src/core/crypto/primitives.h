#pragma once

// Thin types over the libraries' primitives. Secrets come from a seed that the caller gives, so
// that the simulator can replay a handshake.

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "core/base/bytes.h"

namespace lockstep {

using Digest = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;
using PublicKey = std::array<std::uint8_t, 32>;
/// Secret randomness: from the OS in the program, from the scenario's seed in the simulator.
/// Each copy wipes itself, so that freed memory keeps no old key.
struct SecretSeed : Digest {
  SecretSeed() : Digest{} {}
  SecretSeed(const Digest& bytes) : Digest(bytes) {}  // NOLINT(google-explicit-constructor)
  SecretSeed(const SecretSeed&) = default;
  SecretSeed& operator=(const SecretSeed&) = default;
  ~SecretSeed();
};

/// Overwrites the stack below the caller, where the libraries leave parts of keys.
void wipe_stack();

/// SHA-256.
Digest digest_of(ByteView bytes);

/// HMAC-SHA-256.
SecretSeed keyed_digest(const SecretSeed& key, ByteView message);

/// An X25519 key pair.
class ExchangeKey {
 public:
  explicit ExchangeKey(const SecretSeed& secret);

  [[nodiscard]] const PublicKey& public_key() const { return public_key_; }
  /// Nothing if `theirs` is a weak key, which would fix the result.
  [[nodiscard]] std::optional<SecretSeed> agree(const PublicKey& theirs) const;

 private:
  SecretSeed secret_;
  PublicKey public_key_{};
};

/// Any number of unrelated secrets from one. The seed moves on with each, by a hash, so whoever
/// reads it later cannot work out those that were drawn before.
class SecretSource {
 public:
  explicit SecretSource(const SecretSeed& seed) : seed_(seed) {}

  SecretSeed next();
  std::uint64_t next_number();

 private:
  SecretSeed seed_;
};

/// An Ed25519 key pair.
class SigningKey {
 public:
  explicit SigningKey(const SecretSeed& seed);

  [[nodiscard]] const PublicKey& public_key() const { return public_key_; }
  /// `purpose` is signed too, so that one kind of record cannot pass for another.
  [[nodiscard]] Signature sign(std::string_view purpose, ByteView message) const;

 private:
  std::array<std::uint8_t, 64> secret_{};
  PublicKey public_key_{};
};

/// Remembers the thread's recent successes: a record that comes by two paths, or to many simulated
/// nodes, is checked once.
bool verify(const PublicKey& key, std::string_view purpose, ByteView message,
            const Signature& signature);

}  // namespace lockstep
