#pragma once

// Proves, across any relays, that a message passed between one node and the leading source.
//
// The two agree on a secret from the exchange keys in their certificates, so no handshake is
// needed. A signature on each message would prove as much, but would cost a source with a thousand
// nodes a fifth of a core.

#include <vector>

#include "core/crypto/credentials.h"

namespace lockstep {

enum class Direction : std::uint8_t { kToSource, kFromSource };

struct RouteSeal {
  /// Rises with each message, and is near the time of the sender's newest beacon. So it still rises
  /// after a restart, and shows how stale a message is.
  FeedTime stamp{};
  std::array<std::uint8_t, 16> proof{};

  static auto fields(auto& self) { return std::tie(self.stamp, self.proof); }
};

/// What one end keeps of the other.
class RouteSealer {
 public:
  RouteSealer(const Credentials& own, const Certificate& other);

  /// Whether it was made for just these two keys.
  [[nodiscard]] bool joins(const Certificate& own, const Certificate& other) const {
    return own.link_key == own_key_ && other.link_key == other_.link_key;
  }
  [[nodiscard]] const Certificate& other() const { return other_; }

  // `feed_now` is this end's idea of the time.
  RouteSeal seal(Direction direction, FeedTime feed_now, ByteView message);
  /// False if it is forged, altered, stale or a repeat.
  bool accept(Direction direction, FeedTime feed_now, const RouteSeal& seal, ByteView message);

 private:
  [[nodiscard]] RouteSeal seal_at(Direction direction, FeedTime stamp, ByteView message) const;

  PublicKey own_key_;
  Certificate other_;
  /// Absent if the other's key is a weak one.
  std::optional<SecretSeed> secret_;
  FeedTime last_sent_{-kForever};
  /// The newest stamps accepted, in order, since messages may pass each other.
  std::vector<FeedTime> accepted_;
};

}  // namespace lockstep
