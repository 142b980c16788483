#pragma once

// The sockets on which one port listens.
//
// A libsrt socket on every address answers from whichever the routing table picks, which a caller
// of a second or floating address ignores. So a socket of ours waits there instead, and libsrt is
// given one for each address that is called. The caller asks again within 250 ms.
//
// libsrt encrypts and sends for all of a socket's connections on one thread, which is full at
// about 1 Gbps. So a hub has several sockets at each address, and the kernel deals its callers out
// among them (journal/one-srt-port.md).

#include <map>
#include <optional>

#include "os/io/srt_handshake_filter.h"
#include "os/io/srt_screen.h"
#include "os/net/udp_receiver.h"

namespace lockstep::io {

class SrtDoors {
 public:
  /// `url` has the options of the port alone. Throws if that cannot be had.
  SrtDoors(const StreamUrl& url, const Place& place, SrtScreen& screen);
  ~SrtDoors();
  SrtDoors(const SrtDoors&) = delete;
  SrtDoors& operator=(const SrtDoors&) = delete;

  /// Returns when a caller is waiting, or in a moment.
  void wait() const;
  /// A caller that is waiting. Call it many times a second.
  std::optional<SrtSocket> accept();
  /// Why one of the addresses could not be opened. Those who are connected at others play on.
  std::optional<std::string> take_trouble() { return std::exchange(trouble_, std::nullopt); }

 private:
  struct Door {
    Door(const Place& place, bool shared);

    UdpSocket socket;
    UdpReceiver receiver{socket};
  };
  struct Listening {
    std::shared_ptr<SrtPeers> peers;
    SrtSocket socket;
    SrtCalls passed = SrtCalls::kAll;
  };

  void listen_on(const Address& address);
  void open_called_addresses(Door& door);
  void open_address(const Address& called);

  const StreamUrl& url_;
  Place place_;
  SrtScreen& screen_;
  /// The port may be held by another of our sockets.
  bool shares_port_ = false;
  std::optional<Door> door_;
  SrtPoller poller_;
  std::multimap<Address, Listening> sockets_;
  std::optional<std::string> trouble_;
};

}  // namespace lockstep::io
