#pragma once

// The main profile's tunnel: a GRE header, two port numbers, and an RTP or RTCP packet. In the full
// datagram mode, IP and UDP headers take the place of the ports.
//
// With a secret, all after the header is in AES-CTR, under a key made from the secret and the
// header's nonce. Nothing authenticates it, so any bytes decrypt to something. A nonce is therefore
// trusted only once the caller has seen it yield what chance would not, and has called trust().

#include <openssl/evp.h>

#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "os/rist/wire.h"

namespace lockstep::rist {

/// Inside the tunnel.
struct Ports {
  std::uint16_t from = 0;
  std::uint16_t to = 0;
  /// In the full datagram mode, the IPv4 addresses that it is from and to.
  std::optional<std::pair<std::uint32_t, std::uint32_t>> addresses;

  /// For an answer, in the same mode.
  [[nodiscard]] Ports reversed() const;
};

class Key {
 public:
  /// Takes about a millisecond.
  Key(const std::string& secret, std::uint32_t nonce, int bytes);

  [[nodiscard]] std::uint32_t nonce() const { return nonce_; }
  [[nodiscard]] int bytes() const { return bytes_; }
  /// Encrypts or decrypts.
  void apply(std::uint32_t sequence, MutableBytes text) const;

 private:
  std::uint32_t nonce_;
  int bytes_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_;
};

class TunnelEntry {
 public:
  /// With no secret nothing is encrypted. `rotation` is how many packets one key serves.
  TunnelEntry(std::string secret, int key_bytes, std::uint32_t rotation);

  /// Valid until the next call.
  ByteView wrap(Ports ports, ByteView packet);
  /// Opens the tunnel and holds it open. `id` tells this end from others.
  ByteView keep_alive(std::uint32_t id);
  /// Whether it is under our own key. Anyone can send that back, so it shows no secret.
  [[nodiscard]] bool is_reflection(ByteView datagram) const;

 private:
  /// Writes the GRE header, and returns its size.
  size_t begin(std::uint16_t kind);
  ByteView finish(size_t header, ByteView packet);

  std::string secret_;
  int key_bytes_;
  std::uint32_t rotation_;
  std::optional<Key> key_;
  std::uint32_t uses_ = 0;
  std::uint32_t sequence_;
  Bytes datagram_;
};

enum class Refusal : std::uint8_t {
  kNotMainProfile,
  kNotEncrypted,
  kEncrypted,
  kWrongSecret,
  kUserName,
};

/// For one peer.
class TunnelExit {
 public:
  struct Contents {
    Ports ports;
    /// Empty for the tunnel's own messages, and for what is not UDP.
    ByteView packet;
    bool trusted = true;
    /// Under a key that is not trusted, only one with a text that chance would not yield.
    bool is_keep_alive = false;
  };

  explicit TunnelExit(std::string secret) : secret_(std::move(secret)) {}

  /// Decrypts in place.
  tl::expected<Contents, Refusal> unwrap(LocalTime now, MutableBytes datagram);
  /// The last contents were not trusted, and have shown that their sender has the secret.
  void trust() { std::swap(trusted_, on_trial_); }

 private:
  /// Null while too many have been made, so that a flood of nonces cannot take the processor.
  const Key* key_for(LocalTime now, std::uint32_t nonce, int bytes);

  std::string secret_;
  std::optional<Key> trusted_;
  std::optional<Key> on_trial_;
  LocalTime keys_paid_until_ = kLongAgo;
};

}  // namespace lockstep::rist
