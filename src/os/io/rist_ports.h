#pragma once

// The sockets of a RIST link at one place: one in the main profile, and a second for the simple
// profile's reports.

#include <deque>
#include <functional>

#include "os/io/place.h"
#include "os/net/poll_set.h"
#include "os/net/udp_receiver.h"
#include "os/rist/sent_flow.h"

namespace lockstep::io {

class RistPorts {
 public:
  /// Throws if they cannot be opened. `polled` has them for as long as they live. Where any port
  /// would do, the `former` one is taken if it is free.
  RistPorts(const StreamUrl& url, const Place& place, const PollSet& polled,
            rist::Origin former = {});

  /// For a sender to a group in the simple profile, whose receivers may report to the group.
  /// Throws.
  void join_group(const StreamUrl& url, const PollSet& polled);
  void read(const std::function<void(const ReceivedDatagram&)>& take);

  [[nodiscard]] const Place& place() const { return place_; }
  [[nodiscard]] rist::Origin origin() const { return origin_; }
  /// Where the place takes reports.
  [[nodiscard]] const Address& report_address() const { return report_address_; }
  [[nodiscard]] int feed_descriptor() const { return ports_.front().socket.descriptor(); }

  // These return false if the socket is full. Any other failure is a loss, which repair mends. The
  // default Address as `from` leaves it to the kernel.

  [[nodiscard]] bool send_feed(const Address& from, const Address& to, ByteView datagram) const;
  void send_report(const Address& from, const Address& to, ByteView datagram) const;

 private:
  struct Port {
    Port(const StreamUrl& url, const Place& place, const PollSet& polled);

    UdpSocket socket;
    UdpReceiver receiver{socket};
  };

  /// Returns its number.
  std::uint16_t open_port(const StreamUrl& url, const Place& place, const PollSet& polled,
                          std::uint16_t former);

  Place place_;
  rist::Origin origin_;
  Address report_address_;
  size_t report_port_;
  std::deque<Port> ports_;
};

}  // namespace lockstep::io
