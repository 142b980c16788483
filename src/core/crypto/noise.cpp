#include "core/crypto/noise.h"

#include <sodium/utils.h>

#include <algorithm>

#include "core/base/codec.h"

namespace lockstep {
namespace {

constexpr std::string_view kProtocolName = "Noise_XX_25519_AESGCM_SHA256";

std::pair<SecretSeed, SecretSeed> hkdf(const SecretSeed& chaining_key, ByteView input) {
  const SecretSeed key = keyed_digest(chaining_key, input);
  const SecretSeed first = keyed_digest(key, encode(std::uint8_t{1}));
  Bytes input_of_second = encode(first, std::uint8_t{2});
  const SecretSeed second = keyed_digest(key, input_of_second);
  sodium_memzero(input_of_second.data(), input_of_second.size());
  return {first, second};
}

}  // namespace

// NOLINTNEXTLINE(modernize-pass-by-value): a move of a key is one more copy to wipe.
NoiseHandshake::NoiseHandshake(bool initiator, ByteView prologue, const ExchangeKey& ephemeral,
                               const PublicKey& first_message)
    : initiator_(initiator), ephemeral_(ephemeral) {
  std::ranges::copy(bytes_of(kProtocolName), hash_.begin());
  chaining_key_ = hash_;
  mix_hash(prologue);
  mix_hash(first_message);
  mix_hash({});  // The first message's empty payload.
}

NoiseHandshake NoiseHandshake::initiate(ByteView prologue, const ExchangeKey& ephemeral) {
  return {true, prologue, ephemeral, ephemeral.public_key()};
}

NoiseHandshake NoiseHandshake::respond(ByteView prologue, const ExchangeKey& ephemeral,
                                       const PublicKey& their_ephemeral) {
  NoiseHandshake handshake(false, prologue, ephemeral, their_ephemeral);
  handshake.their_ephemeral_ = their_ephemeral;
  return handshake;
}

std::optional<Bytes> NoiseHandshake::write_response(const ExchangeKey& identity, ByteView payload) {
  mix_hash(ephemeral());
  if (!mix_key(ephemeral_, their_ephemeral_)) return std::nullopt;
  return write_identity(encode(ephemeral()), identity, payload);
}

std::optional<Bytes> NoiseHandshake::read_response(ByteView message) {
  if (message.size() < kResponseOverhead) return std::nullopt;
  NoiseHandshake trial = *this;
  Reader reader(message);
  reader.get(trial.their_ephemeral_);
  trial.mix_hash(trial.their_ephemeral_);
  if (!trial.mix_key(ephemeral_, trial.their_ephemeral_)) return std::nullopt;
  std::optional<Bytes> payload = trial.read_identity(reader.rest());
  if (payload) *this = trial;
  return payload;
}

std::optional<Bytes> NoiseHandshake::write_finish(const ExchangeKey& identity, ByteView payload) {
  return write_identity({}, identity, payload);
}

std::optional<Bytes> NoiseHandshake::read_finish(ByteView message) {
  if (message.size() < kFinishOverhead) return std::nullopt;
  NoiseHandshake trial = *this;
  std::optional<Bytes> payload = trial.read_identity(message);
  if (payload) *this = trial;
  return payload;
}

NoiseHandshake::Keys NoiseHandshake::split() const {
  const auto [first, second] = hkdf(chaining_key_, {});
  return initiator_ ? Keys{first, second} : Keys{second, first};
}

std::optional<Bytes> NoiseHandshake::write_identity(Bytes out, const ExchangeKey& identity,
                                                    ByteView payload) {
  encrypt(identity.public_key(), out);
  if (!mix_key(identity, their_ephemeral_)) return std::nullopt;
  encrypt(payload, out);
  return out;
}

std::optional<Bytes> NoiseHandshake::read_identity(ByteView message) {
  Reader reader(message);
  const std::optional<Bytes> identity = decrypt(reader.raw(sizeof(PublicKey) + kTagBytes));
  if (!identity) return std::nullopt;
  std::ranges::copy(*identity, their_identity_.begin());
  if (!mix_key(ephemeral_, their_identity_)) return std::nullopt;
  return decrypt(reader.rest());
}

void NoiseHandshake::mix_hash(ByteView bytes) {
  Bytes joined = encode(hash_);
  Writer(joined).raw(bytes);
  hash_ = digest_of(joined);
}

bool NoiseHandshake::mix_key(const ExchangeKey& ours, const PublicKey& theirs) {
  const std::optional<SecretSeed> shared = ours.agree(theirs);
  if (!shared) return false;
  std::tie(chaining_key_, key_) = hkdf(chaining_key_, *shared);
  nonce_ = 0;
  return true;
}

void NoiseHandshake::encrypt(ByteView text, Bytes& out) {
  Bytes sealed(text.begin(), text.end());
  sealed.resize(text.size() + kTagBytes);
  Cipher(key_).seal(nonce_++, sealed, hash_);
  mix_hash(sealed);
  Writer(out).raw(sealed);
}

std::optional<Bytes> NoiseHandshake::decrypt(ByteView sealed) {
  Bytes text(sealed.begin(), sealed.end());
  if (!Cipher(key_).open(nonce_++, text, hash_)) return std::nullopt;
  mix_hash(sealed);
  text.resize(text.size() - kTagBytes);
  return text;
}

}  // namespace lockstep
