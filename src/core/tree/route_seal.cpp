#include "core/tree/route_seal.h"

#include <sodium/crypto_verify_16.h>

#include <algorithm>

#include "core/base/codec.h"

namespace lockstep {
namespace {

constexpr Duration kStale = 10s;
constexpr size_t kStampsKept = 32;

}  // namespace

RouteSealer::RouteSealer(const Credentials& own, const Certificate& other)
    : own_key_(own.certificate.link_key), other_(other) {
  if (const std::optional<SecretSeed> agreed = own.link_key().agree(other.link_key)) {
    secret_ = keyed_digest(*agreed, bytes_of("lockstep routed message"));
  }
}

RouteSeal RouteSealer::seal_at(Direction direction, FeedTime stamp, ByteView message) const {
  Bytes text = encode(direction, stamp);
  Writer(text).raw(message);
  RouteSeal seal{stamp};
  const Digest digest = keyed_digest(secret_.value_or(SecretSeed{}), text);
  std::copy_n(digest.begin(), seal.proof.size(), seal.proof.begin());
  return seal;
}

RouteSeal RouteSealer::seal(Direction direction, FeedTime feed_now, ByteView message) {
  last_sent_ = std::max(last_sent_ + 1ns, feed_now);
  return seal_at(direction, last_sent_, message);
}

bool RouteSealer::accept(Direction direction, FeedTime feed_now, const RouteSeal& seal,
                         ByteView message) {
  const bool is_forgotten = accepted_.size() == kStampsKept && seal.stamp < accepted_.front();
  if (!secret_ || seal.stamp < feed_now - kStale || is_forgotten ||
      std::ranges::binary_search(accepted_, seal.stamp) ||
      crypto_verify_16(seal.proof.data(), seal_at(direction, seal.stamp, message).proof.data()) !=
          0) {
    return false;
  }
  if (accepted_.size() == kStampsKept) accepted_.erase(accepted_.begin());
  accepted_.insert(std::ranges::upper_bound(accepted_, seal.stamp), seal.stamp);
  return true;
}

}  // namespace lockstep
