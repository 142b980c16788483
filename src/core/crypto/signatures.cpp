// Making and checking Ed25519 signatures.

#include <sodium.h>

#include "core/base/codec.h"
#include "core/crypto/key_table.h"
#include "core/crypto/verifying_key.h"

namespace lockstep {
namespace {

/// A second of frames. A stream that is only glanced at, or a relay's, gets no table or a late one.
constexpr std::uint64_t kChecksWorthATable = 64;

Bytes with_purpose(std::string_view purpose, ByteView message) {
  Bytes bytes = encode(std::string(purpose));
  Writer(bytes).raw(message);
  return bytes;
}

Digest claim_of(Bytes text, const PublicKey& key, const Signature& signature) {
  Writer writer(text);
  writer.put(key);
  writer.put(signature);
  return digest_of(text);
}

/// Where this thread keeps `claim`, if it has lately made or checked that signature.
Digest& memory_of(const Digest& claim) {
  constexpr size_t kRemembered = 4096;
  thread_local std::vector<Digest> verified(kRemembered);
  return verified[Reader(claim).take<std::uint32_t>() % kRemembered];
}

/// Calls `check` with the whole signed text, unless this thread remembers the signature.
bool recall_or_check(const PublicKey& key, std::string_view purpose, ByteView message,
                     const Signature& signature, auto check) {
  const Bytes text = with_purpose(purpose, message);
  const Digest claim = claim_of(text, key, signature);
  if (memory_of(claim) == claim) return true;
  if (!check(text)) return false;
  memory_of(claim) = claim;
  return true;
}

bool is_signed(const PublicKey& key, ByteView text, const Signature& signature) {
  return crypto_sign_verify_detached(signature.data(), text.data(), text.size(), key.data()) == 0;
}

}  // namespace

SigningKey::SigningKey(const SecretSeed& seed) {
  crypto_sign_seed_keypair(public_key_.data(), secret_.data(), seed.data());
}

Signature SigningKey::sign(std::string_view purpose, ByteView message) const {
  const Bytes bytes = with_purpose(purpose, message);
  Signature signature{};
  crypto_sign_detached(signature.data(), nullptr, bytes.data(), bytes.size(), secret_.data());
  const Digest claim = claim_of(bytes, public_key_, signature);
  memory_of(claim) = claim;
  return signature;
}

bool verify(const PublicKey& key, std::string_view purpose, ByteView message,
            const Signature& signature) {
  return recall_or_check(key, purpose, message, signature,
                         [&](ByteView text) { return is_signed(key, text, signature); });
}

bool VerifyingKey::verify(std::string_view purpose, ByteView message, const Signature& signature) {
  return recall_or_check(key_, purpose, message, signature, [&](ByteView text) {
    if (++checks_ == kChecksWorthATable) table_ = KeyTable::of(key_);
    return table_ ? table_->verify(text, signature) : is_signed(key_, text, signature);
  });
}

}  // namespace lockstep
