#include "core/crypto/primitives.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <sodium.h>

#include <stdexcept>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// libsodium wants this before any other call, wherever in the program. Only a mutex could fail.
[[maybe_unused]] const int kSodiumStarted = sodium_init();
/// Nothing waits for a helper thread at the end, so one may still be hashing as the program exits.
[[maybe_unused]] const int kOpenSslStays = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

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

}  // namespace lockstep
