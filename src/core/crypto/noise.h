#pragma once

// A published handshake is used as it stands, so that its analysis holds here too.

#include <optional>

#include "core/crypto/cipher.h"

namespace lockstep {

/// One side of Noise_XX_25519_AESGCM_SHA256 (noiseprotocol.org, revision 34):
///
///   -> e              the initiator's ephemeral key, which the caller carries
///   <- e, ee, s, es   the response
///   -> s, se          the finish
///
/// A message that fails to read leaves the state as it was, so a forgery spoils nothing.
class NoiseHandshake {
 public:
  static constexpr size_t kFinishOverhead = sizeof(PublicKey) + (2 * kTagBytes);
  static constexpr size_t kResponseOverhead = sizeof(PublicKey) + kFinishOverhead;

  struct Keys {
    SecretSeed sending{};
    SecretSeed receiving{};
  };

  static NoiseHandshake initiate(ByteView prologue, const ExchangeKey& ephemeral);
  static NoiseHandshake respond(ByteView prologue, const ExchangeKey& ephemeral,
                                const PublicKey& their_ephemeral);

  /// Nothing if the initiator's key is weak.
  std::optional<Bytes> write_response(const ExchangeKey& identity, ByteView payload);
  std::optional<Bytes> read_response(ByteView message);
  std::optional<Bytes> write_finish(const ExchangeKey& identity, ByteView payload);
  std::optional<Bytes> read_finish(ByteView message);

  [[nodiscard]] const PublicKey& ephemeral() const { return ephemeral_.public_key(); }
  /// Proved by the last message read.
  [[nodiscard]] const PublicKey& their_identity() const { return their_identity_; }
  /// After the finish.
  [[nodiscard]] Keys split() const;

 private:
  NoiseHandshake(bool initiator, ByteView prologue, const ExchangeKey& ephemeral,
                 const PublicKey& first_message);

  void mix_hash(ByteView bytes);
  [[nodiscard]] bool mix_key(const ExchangeKey& ours, const PublicKey& theirs);
  void encrypt(ByteView text, Bytes& out);
  std::optional<Bytes> decrypt(ByteView sealed);
  // The response and the finish end alike: an identity, its key agreement, and the payload.
  std::optional<Bytes> write_identity(Bytes out, const ExchangeKey& identity, ByteView payload);
  std::optional<Bytes> read_identity(ByteView message);

  bool initiator_;
  ExchangeKey ephemeral_;
  PublicKey their_ephemeral_{};
  PublicKey their_identity_{};
  Digest hash_{};
  SecretSeed chaining_key_{};
  SecretSeed key_{};
  std::uint64_t nonce_ = 0;
};

}  // namespace lockstep
