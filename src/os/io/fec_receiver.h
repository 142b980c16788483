#pragma once

// The FEC ports of an RTP input, and the decoder that its datagrams pass through.

#include <deque>

#include "core/fec/decoder.h"
#include "os/io/datagram_history.h"
#include "os/io/worker.h"
#include "os/net/udp_receiver.h"

namespace lockstep::io {

class FecReceiver {
 public:
  /// Throws if a port cannot be opened.
  FecReceiver(const StreamUrl& url, const Place& place, Worker& worker, ChunkHandler deliver);

  fec::Decoder& decoder() { return decoder_; }
  /// Reads the FEC, passes on what is due by `now`, and warns of trouble. Nothing waits on its
  /// ports, since media follows, so call this at least every 20 ms.
  void advance(LocalTime now);
  /// After an upgrade: gives the decoder the FEC that the last program had read by then.
  void replay_until(LocalTime time);
  /// To follow "listening on 127.0.0.1:5000". It may be empty.
  [[nodiscard]] std::string describe() const;

 private:
  struct Port {
    Port(const StreamUrl& url, const Place& place) : socket(open_socket(url, place)) {}

    UdpSocket socket;
    UdpReceiver receiver{socket};
    DatagramHistory history{socket};
  };

  void add_fec(const ReceivedDatagram& datagram);
  void read_fec();
  void report(LocalTime now);

  Place place_;
  Duration stated_delay_;
  Worker& worker_;
  std::deque<Port> ports_;
  fec::Decoder decoder_;
  /// Since when the feed has come without FEC.
  LocalTime unprotected_since_ = kNever;
  LocalTime delivered_at_{};
  bool lacks_fec_ = false;
  /// How many repairs the log has named.
  std::uint64_t counted_ = 0;
  LocalTime next_count_ = kLongAgo;
  LocalTime next_read_ = kLongAgo;
  LocalTime next_report_ = kLongAgo;
};

}  // namespace lockstep::io
