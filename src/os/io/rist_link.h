#pragma once

// One RIST input or output, and its peers: the one that it calls, or those that call it. It has no
// thread; its owner calls read() whenever descriptor() is readable.
//
// A peer is whoever sends a sound report or keep-alive. With a secret, nothing is taken from or
// sent to anyone else who calls. Whoever keeps sending what is of no use is named in the log.
//
// A peer that no longer answers may still hear us, so a caller goes on sending to it. Meanwhile it
// tries a new port, which passes a NAT that has lost the old one, and the name's other addresses.
// It moves only to a call that is answered.

#include <map>
#include <memory>

#include "core/input/rtp.h"
#include "os/io/rist_ports.h"
#include "os/io/worker.h"
#include "os/rist/hearing.h"
#include "os/rist/report.h"
#include "os/rist/tunnel.h"

namespace lockstep::io {

class RistLink {
 public:
  /// The standard asks for a report at least every 100 ms.
  static constexpr Duration kReportEvery = 80ms;

  struct Peer {
    Address address;
    /// Which of our addresses it calls. Its firewall would drop an answer from any other.
    Address calls;
    LocalTime joined{};
    LocalTime heard{};
    /// The SSRC of its reports, and of its last packet of the feed.
    std::uint32_t source = 0;
    std::optional<std::uint32_t> flow;
    rist::Ports ports;
    rist::TunnelExit tunnel;
    std::optional<Duration> round_trip;
    /// Of a sender: the mark of its last report, and when that came.
    std::uint32_t date_mark = 0;
    LocalTime date_mark_at{};
    /// Of a receiver.
    rist::Hearing hearing;
  };

  /// The input or output.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_packet(const ReceivedDatagram& datagram, const RtpPacket& packet) = 0;
    virtual void on_report(const Peer& /*peer*/, const rist::Report& /*report*/) {}
    /// The periodic one. `peer` is null for a call that has no answer yet, and for a group.
    virtual rist::Report report_for(const Peer* peer) = 0;
  };

  /// Throws if it cannot be opened. It keeps the id and ports of a `flow` that goes on: librist
  /// takes other ports for another peer, which it may tie to an older flow and then ignore.
  RistLink(const StreamUrl& url, Worker& worker, Owner& owner,
           const rist::SentFlow* flow = nullptr);

  /// Our SSRC.
  [[nodiscard]] std::uint32_t id() const { return id_; }
  [[nodiscard]] rist::Origin origin() const { return ports_->origin(); }
  [[nodiscard]] int descriptor() const { return polled_.descriptor(); }
  /// Writable when a send may find room.
  [[nodiscard]] int sending_descriptor() const { return ports_->feed_descriptor(); }
  [[nodiscard]] const std::map<Address, Peer>& peers() const { return peers_; }
  [[nodiscard]] bool is_group() const { return is_multicast(ports_->place().address); }
  /// Whether it needs an answer, as neither a listener nor a sender to a group does.
  [[nodiscard]] bool is_caller() const { return !url_.listener && !is_group(); }
  /// Such as "listening on 127.0.0.1:9000" or "calling 127.0.0.1:9000".
  [[nodiscard]] std::string describe() const;

  void read();
  /// Sends the reports and keep-alives that are due, and drops silent peers. Throws if the link
  /// should be opened anew, as when its name has moved.
  void keep_up();
  [[nodiscard]] LocalTime next_wake() const { return std::min(next_report_, next_keep_alive_); }
  /// Reports a call that has no answer as a failure. Returns whether it has.
  bool report_if_unanswered();
  /// A report of ours with the source and name filled in.
  [[nodiscard]] rist::Report signed_report(rist::Report report) const;

  // These return false if the socket is full. Any other failure is a loss, which repair mends.

  bool send_to_all(ByteView packet);
  bool send(const Peer& peer, ByteView packet);
  void send(const Peer& peer, rist::Report report);

 private:
  void take(const ReceivedDatagram& datagram);
  void take_packet(const ReceivedDatagram& datagram, const rist::TunnelExit::Contents& contents,
                   Peer* peer);
  void take_report(const ReceivedDatagram& datagram, Peer& peer, const rist::Report& report);
  /// Null if there is no room for another.
  Peer* admit(const ReceivedDatagram& datagram);
  void refuse(const Address& from, rist::Refusal refusal);
  /// For what any peer may send at first. It is logged if nothing better follows.
  void pass_over(const ReceivedDatagram& datagram, std::string_view reason);

  void send_reports();
  void send_keep_alives();
  void call_again(LocalTime now);
  ByteView wrapped(rist::Ports ports, ByteView packet);
  [[nodiscard]] rist::Ports feed_ports() const { return {url_.rist.from_port, url_.rist.to_port}; }
  [[nodiscard]] rist::Ports report_ports() const;

  StreamUrl url_;
  Worker& worker_;
  Owner& owner_;
  std::uint32_t id_;
  PollSet polled_;
  std::unique_ptr<RistPorts> ports_;
  rist::TunnelEntry entry_;
  /// For all who are not peers yet.
  rist::TunnelExit strangers_;
  std::map<Address, Peer> peers_;
  /// Since when each has sent only what was passed over.
  std::map<Address, LocalTime> passed_over_;
  LocalTime opened_;
  std::optional<LocalTime> answered_;
  LocalTime next_report_ = kLongAgo;
  LocalTime next_keep_alive_;

  /// A second call, while the first has no answer.
  std::unique_ptr<RistPorts> trial_;
  size_t trials_ = 0;
  LocalTime next_trial_ = kLongAgo;
  /// Some receivers answer only once they have packets, so the trial gets one with each report.
  bool trial_wants_packet_ = false;
};

}  // namespace lockstep::io
