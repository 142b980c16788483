#include "os/rist/tunnel.h"

#include <algorithm>
#include <array>
#include <random>
#include <stdexcept>

namespace lockstep::rist {
namespace {

// The header's first 16 bits. Each of the first three announces a word.
constexpr std::uint16_t kHasChecksum = 0x8000;
constexpr std::uint16_t kHasNonce = 0x2000;
constexpr std::uint16_t kHasSequence = 0x1000;
constexpr std::uint16_t kLongKey = 0x0040;
/// Of the 2021 edition. The one before it used each key's stream more than once.
constexpr std::uint16_t kEdition = 0x0008;
constexpr std::uint16_t kNeverSet = 0x4007;

// What the header says that it carries.
constexpr std::uint16_t kPortsAndPacket = 0x88b6;
constexpr std::uint16_t kKeepAlive = 0x88b5;
constexpr std::uint16_t kIpPacket = 0x0800;
/// The 2022 edition's. A word follows, which is 0 for ports and a packet.
constexpr std::uint16_t kVsf = 0xcce0;

constexpr int kKeyRounds = 1024;
constexpr Duration kKeyCosts = 5ms;
constexpr int kKeysAtOnce = 16;

void require(int result) {
  if (result != 1) throw std::runtime_error("OpenSSL refuses RIST's cipher");
}

}  // namespace

Key::Key(const std::string& secret, std::uint32_t nonce, int bytes)
    : nonce_(nonce), bytes_(bytes), cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  Bytes salt;
  append<std::uint32_t>(salt, nonce);
  std::array<std::uint8_t, 32> key{};
  require(PKCS5_PBKDF2_HMAC(secret.data(), static_cast<int>(secret.size()), salt.data(),
                            sizeof nonce, kKeyRounds, EVP_sha256(), bytes, key.data()));
  require(EVP_EncryptInit_ex(cipher_.get(), bytes == 32 ? EVP_aes_256_ctr() : EVP_aes_128_ctr(),
                             nullptr, key.data(), nullptr));
  OPENSSL_cleanse(key.data(), key.size());
}

void Key::apply(std::uint32_t sequence, MutableBytes text) const {
  Bytes counter;
  append<std::uint32_t>(counter, sequence);
  counter.resize(16);
  int size = static_cast<int>(text.size());
  require(EVP_EncryptInit_ex(cipher_.get(), nullptr, nullptr, nullptr, counter.data()));
  require(EVP_EncryptUpdate(cipher_.get(), text.data(), &size, text.data(), size));
}

TunnelEntry::TunnelEntry(std::string secret, int key_bytes, std::uint32_t rotation)
    : secret_(std::move(secret)),
      key_bytes_(key_bytes),
      rotation_(rotation),
      sequence_(std::random_device()()) {}

ByteView TunnelEntry::wrap(Ports ports, ByteView packet) {
  if (!secret_.empty() && (!key_ || uses_ == rotation_)) {
    // librist takes a nonce of 0 to mean that nothing is encrypted.
    key_.emplace(secret_, std::max(std::random_device()(), 1U), key_bytes_);
    uses_ = 0;
  }
  datagram_.clear();
  const std::uint16_t keyed = kHasNonce | kHasSequence | (key_bytes_ == 32 ? kLongKey : 0);
  append<std::uint16_t>(datagram_, kEdition | (key_ ? keyed : 0));
  append<std::uint16_t>(datagram_, kPortsAndPacket);
  if (key_) {
    ++uses_;
    append<std::uint32_t>(datagram_, key_->nonce());
    append<std::uint32_t>(datagram_, ++sequence_);
  }
  const size_t header = datagram_.size();
  append<std::uint16_t>(datagram_, ports.from);
  append<std::uint16_t>(datagram_, ports.to);
  datagram_.insert(datagram_.end(), packet.begin(), packet.end());
  if (key_) key_->apply(sequence_, MutableBytes(datagram_).subspan(header));
  return datagram_;
}

bool TunnelEntry::is_reflection(ByteView datagram) const {
  if (!key_ || datagram.size() < 12) return false;
  const size_t nonce_at = (read<std::uint16_t>(datagram, 0) & kHasChecksum) != 0 ? 8 : 4;
  return read<std::uint32_t>(datagram, nonce_at) == key_->nonce();
}

tl::expected<TunnelExit::Contents, Refusal> TunnelExit::unwrap(LocalTime now,
                                                               MutableBytes datagram) {
  if (datagram.size() < 4) return tl::unexpected(Refusal::kNotMainProfile);
  const auto flags = read<std::uint16_t>(datagram, 0);
  const auto kind = read<std::uint16_t>(datagram, 2);
  const auto words = static_cast<unsigned>(flags & (kHasChecksum | kHasNonce | kHasSequence));
  const size_t header = size_t{4} * (1 + std::popcount(words));
  const size_t before_packet = kind == kVsf ? 8 : 4;
  if (kind == kKeepAlive || kind == kIpPacket) return Contents{};
  if ((flags & kNeverSet) != 0 || (kind != kPortsAndPacket && kind != kVsf) ||
      datagram.size() < header + before_packet) {
    return tl::unexpected(Refusal::kNotMainProfile);
  }
  const bool is_encrypted = (flags & kHasNonce) != 0 && (flags & kHasSequence) != 0;
  if (is_encrypted == secret_.empty()) {
    return tl::unexpected(is_encrypted ? Refusal::kEncrypted : Refusal::kNotEncrypted);
  }

  const MutableBytes rest = datagram.subspan(header);
  bool trusted = true;
  if (is_encrypted) {
    const Key* key =
        key_for(now, read<std::uint32_t>(datagram, header - 8), (flags & kLongKey) != 0 ? 32 : 16);
    if (key == nullptr) return tl::unexpected(Refusal::kWrongSecret);
    key->apply(read<std::uint32_t>(datagram, header - 4), rest);
    trusted = trusted_ && key == &*trusted_;
  }
  if (kind == kVsf && read<std::uint32_t>(rest, 0) != 0) return Contents{};
  return Contents{.ports{read<std::uint16_t>(rest, before_packet - 4),
                         read<std::uint16_t>(rest, before_packet - 2)},
                  .packet = rest.subspan(before_packet),
                  .trusted = trusted};
}

const Key* TunnelExit::key_for(LocalTime now, std::uint32_t nonce, int bytes) {
  for (const std::optional<Key>* key : {&trusted_, &on_trial_}) {
    if (*key && (*key)->nonce() == nonce && (*key)->bytes() == bytes) return &**key;
  }
  if (keys_paid_until_ > now + (kKeysAtOnce * kKeyCosts)) return nullptr;
  keys_paid_until_ = std::max(keys_paid_until_, now) + kKeyCosts;
  return &on_trial_.emplace(secret_, nonce, bytes);
}

}  // namespace lockstep::rist
