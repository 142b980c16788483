#pragma once

// The sockets of one RIST input or output, and its peers: the one that it calls, or those that call
// it. It has no thread; its owner calls read() whenever descriptor() is readable.
//
// A peer is whoever sends a sound report. With a secret, nothing is taken from or sent to anyone
// else who calls.

#include <deque>
#include <map>

#include "core/input/rtp.h"
#include "os/io/worker.h"
#include "os/net/udp_receiver.h"
#include "os/rist/report.h"
#include "os/rist/tunnel.h"

namespace lockstep::io {

class RistLink {
 public:
  static constexpr size_t kMostPeers = 16;
  /// The standard asks for a report at least every 100 ms.
  static constexpr Duration kReportEvery = 80ms;

  struct Peer {
    Address address;
    /// Which of our addresses it calls. Its firewall would drop an answer from any other.
    Address calls;
    LocalTime heard{};
    /// The SSRC of its reports, and of its last packet of the feed.
    std::uint32_t source = 0;
    std::optional<std::uint32_t> flow;
    rist::Ports ports;
    rist::TunnelExit tunnel;
    std::optional<Duration> round_trip;
  };

  class Reader {
   public:
    virtual ~Reader() = default;
    virtual void on_packet(const ReceivedDatagram& /*datagram*/, const RtpPacket& /*packet*/) {}
    virtual void on_report(const Peer& /*peer*/, const rist::Report& /*report*/) {}
  };

  /// Throws if it cannot be opened. Without an `id` it takes a new one.
  RistLink(const StreamUrl& url, Worker& worker, std::optional<std::uint32_t> id = {});

  /// Our SSRC.
  [[nodiscard]] std::uint32_t id() const { return id_; }
  [[nodiscard]] int descriptor() const { return poller_.get(); }
  /// Writable when a send may find room.
  [[nodiscard]] int sending_descriptor() const { return ports_.front().socket.descriptor(); }
  [[nodiscard]] const std::map<Address, Peer>& peers() const { return peers_; }
  /// Whether it needs an answer, as neither a listener nor a sender to a group does.
  [[nodiscard]] bool is_caller() const { return !url_.listener && !is_multicast(place_.address); }
  /// Such as "listening on 127.0.0.1:9000" or "calling 127.0.0.1:9000".
  [[nodiscard]] std::string describe() const;

  void read(Reader& reader);
  /// Sends `report` to all if one is due, and drops silent peers. Throws if the link should be
  /// opened anew, as when a call has long gone unanswered.
  void keep_up(const rist::Report& report);
  [[nodiscard]] LocalTime next_report() const { return next_report_; }
  /// Reports a call that has no answer as a failure. Returns whether it has.
  bool report_if_unanswered();

  // These return false if the socket is full. Any other failure is a loss, which repair mends.

  bool send_to_all(ByteView packet);
  bool send(const Peer& peer, ByteView packet);
  bool send(const Peer& peer, rist::Report report);

 private:
  struct Port {
    Port(const StreamUrl& url, const Place& place) : socket(open_socket(url, place)) {}

    UdpSocket socket;
    UdpReceiver receiver{socket};
  };

  void take(const ReceivedDatagram& datagram, Reader& reader);
  void take_report(const ReceivedDatagram& datagram, rist::Ports ports, const rist::Report& report,
                   Reader& reader);
  void refuse(const Address& from, rist::Refusal refusal);
  ByteView wrapped(rist::Ports ports, ByteView packet);
  bool send_wrapped(const Peer& peer, ByteView datagram);

  StreamUrl url_;
  Worker& worker_;
  Place place_;
  std::uint32_t id_;
  /// The simple profile has a second for its reports.
  std::deque<Port> ports_;
  FileDescriptor poller_;
  rist::TunnelEntry entry_;
  /// For all who are not peers yet.
  rist::TunnelExit strangers_;
  std::map<Address, Peer> peers_;
  LocalTime opened_;
  LocalTime answered_;
  LocalTime next_report_ = kLongAgo;
};

}  // namespace lockstep::io
