#pragma once

// Sends an RTP output's SMPTE 2022-1 FEC. It has a thread of its own, below forwarding's priority,
// and a socket of its own, so that neither its work nor its datagrams stand between any output's
// frame and the kernel.

#include <atomic>
#include <thread>
#include <vector>

#include "core/fec/encoder.h"
#include "os/io/place.h"
#include "os/io/writer.h"
#include "os/net/doorbell.h"
#include "os/net/inheriting_mutex.h"
#include "os/net/udp_sender.h"

namespace lockstep::io {

class FecSender {
 public:
  /// It sends from the address and port of `media`, as firewalls and the standard expect. Throws.
  FecSender(const StreamUrl& url, const Place& place, const UdpSocket& media);
  /// Sends what is due first.
  ~FecSender();
  FecSender(const FecSender&) = delete;
  FecSender& operator=(const FecSender&) = delete;

  /// The first `bytes` of the piece have been sent. Never blocks.
  void add(const Piece& piece, size_t bytes);

 private:
  struct Sent {
    DatagramNumber first = 0;
    std::vector<RtpHeader> headers;
    /// The bytes are a part of the frame, or else a copy.
    FramePtr frame;
    ByteView part;
    Bytes copy;
  };

  void run();
  void protect(const Sent& sent);
  void send(std::vector<Bytes>& datagrams, std::uint16_t port_offset);

  Address to_;
  size_t datagram_bytes_;
  bool offload_;
  UdpSocket socket_;
  UdpSender sender_{socket_};
  fec::Encoder encoder_;
  fec::Encoder::Due due_;

  // For whichever thread has the writer.
  bool is_fec_due_ = false;
  LocalTime rung_at_{};

  InheritingMutex mutex_;
  std::vector<Sent> queue_;
  size_t queued_bytes_ = 0;
  Doorbell doorbell_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_{[this] { run(); }};
};

}  // namespace lockstep::io
