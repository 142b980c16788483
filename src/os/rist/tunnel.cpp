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
constexpr std::uint16_t kAuthentication = 0x888e;
/// The 2022 edition's. One of these words follows it, or another that we have no use for.
constexpr std::uint16_t kVsf = 0xcce0;
constexpr std::uint32_t kVsfPortsAndPacket = 0;
constexpr std::uint32_t kVsfKeepAlive = 0x8000;

/// A keep-alive has a MAC address, these flags, and perhaps a JSON text.
constexpr size_t kKeepAliveBytes = 8;
constexpr std::uint16_t kDisconnects = 0x0080;
/// We put back null packets, take ports in place of IP headers, and send the text.
constexpr std::uint16_t kCapabilities = 0x0100 | 0x0020 | 0x0010;

constexpr size_t kIpHeaderBytes = 20;
constexpr size_t kUdpHeaderBytes = 8;
constexpr std::uint8_t kUdp = 17;

constexpr int kKeyRounds = 1024;
constexpr Duration kKeyCosts = 5ms;
constexpr int kKeysAtOnce = 16;

void require(int result) {
  if (result != 1) throw std::runtime_error("OpenSSL refuses RIST's cipher");
}

void append_ip_header(Bytes& datagram, std::pair<std::uint32_t, std::uint32_t> addresses,
                      size_t payload_bytes) {
  const auto length = static_cast<std::uint32_t>(kIpHeaderBytes + kUdpHeaderBytes + payload_bytes);
  // The version and length, no fragments, a TTL of 64 and the protocol, and the addresses.
  std::array<std::uint32_t, 5> words{0x4500'0000 | length, 0, 0x4000'0000U | (kUdp << 16U),
                                     addresses.first, addresses.second};
  std::uint32_t sum = 0;
  for (const std::uint32_t word : words) sum += (word >> 16U) + (word & 0xffffU);
  words[2] |= 0xffff - (sum % 0xffff);
  for (const std::uint32_t word : words) append<std::uint32_t>(datagram, word);
}

TunnelExit::Contents read_ip_packet(ByteView packet) {
  const size_t udp = size_t{4} * (packet[0] & 0x0fU);
  if (packet[0] >> 4U != 4 || udp < kIpHeaderBytes || packet.size() < udp + kUdpHeaderBytes ||
      packet[9] != kUdp || read<std::uint16_t>(packet, udp + 4) != packet.size() - udp) {
    return {};
  }
  return {.ports{read<std::uint16_t>(packet, udp), read<std::uint16_t>(packet, udp + 2),
                 std::pair(read<std::uint32_t>(packet, 12), read<std::uint32_t>(packet, 16))},
          .packet = packet.subspan(udp + kUdpHeaderBytes)};
}

/// Random bytes pass with a chance of under one in 2^40.
bool looks_like_json(std::string_view text) {
  text = text.substr(0, text.rfind('}') + 1);
  return text.size() >= 24 && text.starts_with('{') && std::ranges::all_of(text, [](char letter) {
           return (letter >= ' ' && letter <= '~') || (letter >= '\t' && letter <= '\r');
         });
}

/// `rest` follows the GRE header, and has at least four bytes.
TunnelExit::Contents read_contents(std::uint16_t kind, ByteView rest, bool trusted) {
  if (kind == kIpPacket) return read_ip_packet(rest);
  if (kind == kVsf) {
    const auto word = read<std::uint32_t>(rest, 0);
    if (word != kVsfPortsAndPacket && word != kVsfKeepAlive) return {};
    kind = word == kVsfKeepAlive ? kKeepAlive : kPortsAndPacket;
    rest = rest.subspan(4);
  }
  if (kind == kKeepAlive) {
    return {.is_keep_alive = rest.size() >= kKeepAliveBytes &&
                             (read<std::uint16_t>(rest, 6) & kDisconnects) == 0 &&
                             (trusted || looks_like_json(text_of(rest.subspan(kKeepAliveBytes))))};
  }
  if (rest.size() < 4) return {};
  return {.ports{read<std::uint16_t>(rest, 0), read<std::uint16_t>(rest, 2)},
          .packet = rest.subspan(4)};
}

}  // namespace

Ports Ports::reversed() const {
  Ports back{to, from};
  if (!addresses) return back;
  // Nothing comes from a group, so the answer takes an address next to the asker's.
  const bool is_to_group = addresses->second >> 28U == 0xe;
  back.addresses = {is_to_group ? addresses->first ^ 3U : addresses->second, addresses->first};
  return back;
}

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

size_t TunnelEntry::begin(std::uint16_t kind) {
  if (!secret_.empty() && (!key_ || uses_ == rotation_)) {
    // librist takes a nonce of 0 to mean that nothing is encrypted.
    key_.emplace(secret_, std::max(std::random_device()(), 1U), key_bytes_);
    uses_ = 0;
  }
  datagram_.clear();
  const std::uint16_t keyed = kHasNonce | kHasSequence | (key_bytes_ == 32 ? kLongKey : 0);
  append<std::uint16_t>(datagram_, kEdition | (key_ ? keyed : 0));
  append<std::uint16_t>(datagram_, kind);
  if (key_) {
    ++uses_;
    append<std::uint32_t>(datagram_, key_->nonce());
    append<std::uint32_t>(datagram_, ++sequence_);
  }
  return datagram_.size();
}

ByteView TunnelEntry::finish(size_t header, ByteView packet) {
  datagram_.insert(datagram_.end(), packet.begin(), packet.end());
  if (key_) key_->apply(sequence_, MutableBytes(datagram_).subspan(header));
  return datagram_;
}

ByteView TunnelEntry::wrap(Ports ports, ByteView packet) {
  const size_t header = begin(ports.addresses ? kIpPacket : kPortsAndPacket);
  if (ports.addresses) append_ip_header(datagram_, *ports.addresses, packet.size());
  append<std::uint16_t>(datagram_, ports.from);
  append<std::uint16_t>(datagram_, ports.to);
  // UDP's length, and no checksum.
  if (ports.addresses) append<std::uint32_t>(datagram_, (kUdpHeaderBytes + packet.size()) << 16U);
  return finish(header, packet);
}

ByteView TunnelEntry::keep_alive(std::uint32_t id) {
  const size_t header = begin(kKeepAlive);
  // A locally administered MAC address.
  append<std::uint16_t>(datagram_, 0x0200);
  append<std::uint32_t>(datagram_, id);
  append<std::uint16_t>(datagram_, kCapabilities);
  return finish(header, bytes_of(R"({"vendor":{"product":"lockstep"}})"));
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
  if (kind == kAuthentication) return tl::unexpected(Refusal::kUserName);
  const bool is_known =
      kind == kPortsAndPacket || kind == kVsf || kind == kKeepAlive || kind == kIpPacket;
  if ((flags & kNeverSet) != 0 || !is_known || datagram.size() < header + 4) {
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
  Contents contents = read_contents(kind, rest, trusted);
  contents.trusted = trusted;
  return contents;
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
