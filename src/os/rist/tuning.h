#pragma once

#include <cstdint>
#include <optional>

#include "core/base/time.h"

namespace lockstep::rist {

/// librist's options, by their names in its URLs. As there, an end that has no use for one lets it
/// be, so that both ends can have the same URL.
struct Tuning {
  /// `bandwidth`: limits the feed and its repair together, by leaving out repair.
  std::optional<int> kbps;
  /// `return-bandwidth`: limits a receiver's requests.
  std::optional<int> return_kbps;
  /// `reorder-buffer`: how long a missing packet may still come unasked. Otherwise that is learned.
  std::optional<Duration> reordering;
  /// `rtt-min`, `rtt-max`: bounds on the measured round trip.
  Duration least_round_trip{};
  Duration most_round_trip = kForever;
  /// `max-retries`: how often a packet is asked for, or sent again to one receiver.
  std::optional<int> most_retries;
  /// `congestion-control`: how many round trips a sender leaves between two repairs of a packet,
  /// once it has made `min-retries` of them.
  int round_trips_between_repairs = 0;
  int free_retries = 0;
  /// `timing-mode=1`: packets are timed by their arrival, and not by their stamps.
  bool goes_by_arrival = false;
  /// `session-timeout`. The default is SRT's.
  Duration peer_gone_after = 5s;
  /// `keepalive-interval`
  Duration keep_alive_every = 1s;
  /// `virt-src-port`, `virt-dst-port`: the feed's inside the tunnel. Reports use the next ones up.
  std::uint16_t from_port = 1971;
  std::uint16_t to_port = 1968;
  /// `key-rotation`: how many packets one key encrypts.
  std::uint32_t key_rotation = 1U << 30U;
  /// An input then takes only that port's feed, since one tunnel may carry several.
  bool names_to_port = false;

  bool operator==(const Tuning&) const = default;
};

}  // namespace lockstep::rist
