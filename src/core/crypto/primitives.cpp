#include "core/crypto/primitives.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <stdexcept>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// libsodium wants this before any other call, wherever in the program. Only a mutex could fail.
[[maybe_unused]] const int kSodiumStarted = sodium_init();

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

}  // namespace

Digest digest_of(ByteView bytes) {
  // EVP_sha256() would look the algorithm up on every call.
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest{};
  if (EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, sha256, nullptr) != 1) {
    throw std::runtime_error("OpenSSL offers no SHA-256");
  }
  return digest;
}

SecretSeed::~SecretSeed() { sodium_memzero(data(), size()); }

void wipe_stack() { sodium_stackzero(size_t{32} << 10U); }

SecretSeed keyed_digest(const SecretSeed& key, ByteView message) {
  SecretSeed digest;
  crypto_auth_hmacsha256(digest.data(), message.data(), message.size(), key.data());
  return digest;
}

ExchangeKey::ExchangeKey(const SecretSeed& secret) : secret_(secret) {
  crypto_scalarmult_base(public_key_.data(), secret_.data());
}

std::optional<SecretSeed> ExchangeKey::agree(const PublicKey& theirs) const {
  SecretSeed shared{};
  if (crypto_scalarmult(shared.data(), secret_.data(), theirs.data()) != 0) return std::nullopt;
  return shared;
}

SecretSeed SecretSource::next() {
  const SecretSeed drawn = keyed_digest(seed_, bytes_of("drawn"));
  seed_ = keyed_digest(seed_, bytes_of("next"));
  return drawn;
}

std::uint64_t SecretSource::next_number() { return Reader(next()).take<std::uint64_t>(); }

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
  const Bytes bytes = with_purpose(purpose, message);
  const Digest claim = claim_of(bytes, key, signature);
  if (memory_of(claim) == claim) return true;

  if (crypto_sign_verify_detached(signature.data(), bytes.data(), bytes.size(), key.data()) != 0) {
    return false;
  }
  memory_of(claim) = claim;
  return true;
}

}  // namespace lockstep
