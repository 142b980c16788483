#pragma once

#include <optional>

#include "core/base/identity.h"

namespace lockstep {

/// How much of a server's uplink its children take, in units of the whole.
class Capacity {
 public:
  Capacity() = default;
  Capacity(Role own_role, std::optional<double> uplink_bps, double feed_bps);

  void add(Role child, double loss);

  /// With room for keyframes, bursts and catching up. Relays do not wait for edges, which can go
  /// elsewhere, so edges count only against other edges.
  [[nodiscard]] double comfortable_load(Role asker, bool is_counted) const;
  /// How many more like `asker` fit in comfort.
  [[nodiscard]] unsigned spare(Role asker) const;
  /// With room for nothing but the steady loss.
  [[nodiscard]] double bare_load() const { return bare_; }
  /// The whole, or 0 if none is stated.
  [[nodiscard]] double uplink_bps() const { return uplink_bps_; }
  [[nodiscard]] double bare_share(double loss) const;

 private:
  [[nodiscard]] double comfortable_share(Role child) const;

  Role own_role_ = Role::kRelay;
  double uplink_bps_ = 0;
  double feed_share_ = 0;
  double servers_ = 0;
  double edges_ = 0;
  double bare_ = 0;
};

}  // namespace lockstep
