#pragma once

// A path on loopback that loses packets both ways, for tests of RIST.

#include <thread>

#include "os/io/test_tools.h"
#include "os/net/udp_receiver.h"

namespace lockstep::io {

/// Passes datagrams between whoever sends to `near` and `far`, and loses one in twenty on request.
class LossyPath {
 public:
  LossyPath(std::uint16_t near, std::uint16_t far)
      : socket_(Address::v4(INADDR_LOOPBACK, near)), far_(Address::v4(INADDR_LOOPBACK, far)) {}

  void start_losing() { loses_ = true; }
  [[nodiscard]] size_t lost() const { return lost_; }

 private:
  void run(const std::stop_token& stop) {
    UdpReceiver receiver(socket_);
    Address caller;
    for (size_t count = 0; !stop.stop_requested();) {
      pollfd readable{.fd = socket_.descriptor(), .events = POLLIN};
      poll(&readable, 1, 10);
      while (const ReceivedDatagram* datagram = receiver.next()) {
        if (datagram->from != far_) caller = datagram->from;
        if (loses_ && ++count % 20 == 0) {
          ++lost_;
          continue;
        }
        const SocketAddress to(datagram->from == far_ ? caller : far_);
        sendto(socket_.descriptor(), datagram->bytes.data(), datagram->bytes.size(), 0, to.get(),
               to.size());
      }
    }
  }

  UdpSocket socket_;
  Address far_;
  std::atomic<bool> loses_ = false;
  std::atomic<size_t> lost_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace lockstep::io
