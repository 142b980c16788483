#pragma once

// Takes callers that have the URL's passphrase and, if it names one, its stream id.
//
// A libsrt socket on every address answers from whichever the routing table picks, which a caller
// of a second or floating address ignores. So a socket of ours waits there instead, and libsrt is
// given one for each address that is called. The caller asks again within 250 ms.

#include <map>
#include <optional>

#include "os/io/srt_peers.h"
#include "os/io/srt_screen.h"
#include "os/io/srt_socket.h"
#include "os/net/udp_receiver.h"

namespace lockstep::io {

class SrtListener {
 public:
  SrtListener(const StreamUrl& url, Worker& worker);
  ~SrtListener();
  SrtListener(const SrtListener&) = delete;
  SrtListener& operator=(const SrtListener&) = delete;

  [[nodiscard]] std::string describe() const {
    return "listening on " + place_.address.to_string();
  }
  /// A caller that is waiting. Call it many times a second. It also warns of refused ones, and
  /// throws if its place has moved.
  std::optional<SrtSocket> accept();

 private:
  struct Door {
    Door(const Place& place, bool shared);

    UdpSocket socket;
    UdpReceiver receiver{socket};
  };

  void listen_on(const Address& address);
  void open_called_addresses(Door& door);
  void open_address(const Address& called);
  void warn_of_refusal();

  StreamUrl url_;
  Worker& worker_;
  Place place_;
  /// The port may be held by another of our sockets.
  bool shares_port_ = false;
  std::optional<Door> door_;
  SrtScreen screen_{url_.stream_id};
  std::map<Address, SrtSocket> sockets_;
  /// For each of the sockets.
  std::map<Address, SrtPeers> peers_;
};

}  // namespace lockstep::io
