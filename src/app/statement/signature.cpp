#include "app/statement/signature.h"

#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>
#include <stdexcept>

#include "core/base/codec.h"

namespace lockstep {
namespace {

constexpr int kVariant = sodium_base64_VARIANT_ORIGINAL;
constexpr size_t kSignatureLetters = 88;
/// minisign's names for an Ed25519 key, and for a signature of a file's BLAKE2b hash.
constexpr std::string_view kKeyAlgorithm = "Ed";
constexpr std::string_view kHashedAlgorithm = "ED";
constexpr size_t kKeyIdBytes = 8;

std::string base64(ByteView bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kVariant), '\0');
  sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), kVariant);
  text.pop_back();
  return text;
}

/// Empty unless `text` is the one way to write some bytes.
Bytes from_base64(std::string_view text) {
  Bytes bytes(text.size() + 1);
  size_t size = 0;
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): it is given the size.
  const int failed = sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(),
                                       nullptr, &size, nullptr, kVariant);
  bytes.resize(failed != 0 ? 0 : size);
  return base64(bytes) == text ? bytes : Bytes{};
}

std::array<std::uint8_t, crypto_generichash_BYTES_MAX> hash_of_file(std::string_view text) {
  std::array<std::uint8_t, crypto_generichash_BYTES_MAX> hash{};
  crypto_generichash(hash.data(), hash.size(), bytes_of(text).data(), text.size(), nullptr, 0);
  return hash;
}

std::string with_key_id(std::string_view algorithm, const PublicKey& key, ByteView body) {
  const Digest name = digest_of(key);
  Bytes bytes;
  for (const ByteView part : {bytes_of(algorithm), ByteView(name).first(kKeyIdBytes), body})
    Writer(bytes).raw(part);
  return base64(bytes);
}

// What is signed is the whole file but for the signature's own letters.
bool is_signed_in(std::string_view file, const SignaturePlace& place, const PublicKey& key) {
  const size_t ending = kSignatureLetters + place.after.size();
  if (file.size() < ending || !file.ends_with(place.after)) return false;
  const Bytes signature = from_base64(file.substr(file.size() - ending, kSignatureLetters));
  const auto hash =
      hash_of_file(std::string(file.substr(0, file.size() - ending)).append(place.after));
  return signature.size() == crypto_sign_BYTES &&
         crypto_sign_verify_detached(signature.data(), hash.data(), hash.size(), key.data()) == 0;
}

}  // namespace

StatementKey::StatementKey(const Credentials& node) {
  const SecretSeed seed = keyed_digest(node.sources_secret.value_or(node.secret),
                                       bytes_of("lockstep key for statements"));
  crypto_sign_seed_keypair(public_.data(), secret_.data(), seed.data());
}

StatementKey::~StatementKey() { sodium_memzero(secret_.data(), secret_.size()); }

std::string StatementKey::public_key() const {
  return with_key_id(kKeyAlgorithm, public_, public_);
}

Signature StatementKey::sign(ByteView message) const {
  Signature signature{};
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), secret_.data());
  return signature;
}

std::string StatementKey::signed_text(std::string text, const SignaturePlace& place) const {
  text.append(place.before).append(place.after);
  return text.insert(text.size() - place.after.size(), base64(sign(hash_of_file(text))));
}

std::string StatementKey::minisig(std::string_view file, std::string_view comment) const {
  const Signature signature = sign(hash_of_file(file));
  Bytes commented(signature.begin(), signature.end());
  Writer(commented).raw(bytes_of(comment));
  return fmt::format(
      "untrusted comment: signature of a Lockstep statement\n{}\ntrusted comment: {}\n{}\n",
      with_key_id(kHashedAlgorithm, public_, signature), comment, base64(sign(commented)));
}

PublicKey read_statement_key(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \r\n") + 1);
  const std::string_view line = text.substr(text.find_last_of(" \n") + 1);
  const Bytes bytes = from_base64(line);
  PublicKey key{};
  if (bytes.size() >= key.size()) std::ranges::copy(ByteView(bytes).last(key.size()), key.begin());
  if (with_key_id(kKeyAlgorithm, key, key) != line) {
    throw std::runtime_error(
        "that is no key for statements, nor a file that holds one. It has 56 letters and begins "
        "with RW; `lockstep statement NODE.toml --public-key` prints it");
  }
  return key;
}

bool is_signed_by(std::string_view file, const PublicKey& key) {
  return is_signed_in(file, kInJson, key) || is_signed_in(file, kInHtml, key);
}

}  // namespace lockstep
