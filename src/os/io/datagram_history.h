#pragma once

// The last datagrams of an input's socket, which an upgrade passes on with it (inheritance.h).

#include <deque>
#include <optional>

#include "os/net/udp_receiver.h"

namespace lockstep::io {

void remember(const UdpSocket& socket, const ReceivedDatagram& datagram);
/// For an FEC port: its decoder delays the stream by that much.
void remember_delay(const UdpSocket& socket, Duration delay);

/// What the last program remembered. It is empty unless the socket is inherited.
class DatagramHistory {
 public:
  explicit DatagramHistory(UdpSocket& socket);

  /// The next one, if it had come by then. Its bytes are valid until the next call.
  std::optional<ReceivedDatagram> next(LocalTime by = kNever);
  /// The last that was noted.
  [[nodiscard]] Duration delay() const { return delay_; }

 private:
  Bytes bytes_;
  std::deque<ReceivedDatagram> datagrams_;
  Duration delay_{};
};

}  // namespace lockstep::io
