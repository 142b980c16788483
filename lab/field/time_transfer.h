#pragma once

// How machines that share no clock agree on true time: each exchanges stamps, all through a run,
// with one reference that it reaches by a short path outside the emulated delays.

#include <thread>

#include "lab/real/true_clock.h"
#include "os/net/udp_receiver.h"
#include "os/net/udp_sender.h"

namespace lockstep::lab {

/// The reference's date when this host's oscillator read `local`. Whatever the path's asymmetry,
/// it is wrong by no more than half the round trip.
struct TimeSample {
  LocalTime local{};
  UtcTime date{};
  Duration round_trip{};

  static auto fields(auto& self) { return std::tie(self.local, self.date, self.round_trip); }
};

/// Answers probes until `stop`. Its date runs on its oscillator, so no time daemon bends it.
void serve_time(const UdpSocket& socket, const std::stop_token& stop = {});

class TimeProbe {
 public:
  /// Without a reference the host's own date is taken as true, as under GNSS or PTP.
  explicit TimeProbe(std::optional<Address> reference);

  /// The quickest of the exchanges made over `span`; nothing if none was answered.
  std::optional<TimeSample> sample(Duration span);

 private:
  std::optional<Address> reference_;
  UdpSocket socket_{Address{}};
  UdpReceiver receiver_{socket_};
  UdpSender sender_{socket_};
};

/// A straight line through a machine's quickest samples.
class TimeMap {
 public:
  /// `samples` is not empty.
  explicit TimeMap(std::vector<TimeSample> samples);

  [[nodiscard]] UtcTime date_at(LocalTime local) const;
  /// Half the round trip, plus the distance from the line, of the worst sample used.
  [[nodiscard]] Duration error_bound() const { return error_bound_; }

 private:
  TimeSample origin_;
  double offset_s_ = 0;
  double drift_ = 0;
  Duration error_bound_{};
};

}  // namespace lockstep::lab
