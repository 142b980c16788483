#pragma once

// A node has one UDP port for all its feeds and lines, so that a firewall needs one rule. Waking
// and system calls cost more than the packets do, so it reads and sends in batches.

#include <poll.h>

#include <map>

#include "app/program/opening_receiver.h"
#include "app/program/port_load.h"
#include "app/program/sealing_sender.h"
#include "app/program/tunnels.h"
#include "core/host/host.h"
#include "os/net/port_rotation.h"
#include "os/net/reply_addresses.h"
#include "os/tunnel/server.h"

namespace lockstep {

class Port {
 public:
  /// Throws std::system_error if it cannot listen.
  Port(const Address& listen, Role role, const std::vector<LinePlace>& lines, EventSink& events);
  /// Throws if that would.
  static void try_listen(const Address& listen);

  /// At a server. Throws std::system_error if it cannot listen.
  void listen_tcp(const Address& listen) { tunnel_server_.emplace(listen, address()); }
  /// At an edge. It keeps its tunnels if the settings are the same.
  void set_tunnels(const TunnelSettings& settings, HelperThreads& helpers);
  [[nodiscard]] bool is_on_tcp() const { return tunnels_ && tunnels_->is_in_use(); }

  /// Hands the node what has arrived, and stops early at about `until`, so that a flood cannot keep
  /// it from its deadlines. Returns whether there was anything. The host must advance before the
  /// next call.
  bool receive(Host& host, LocalTime until);
  /// Whether receive() stopped early, and so must be called again without waiting.
  [[nodiscard]] bool behind() const { return behind_; }

  /// As DatagramSink's.
  MutableBytes add_datagrams(LineIndex line, const Address& to, size_t size, size_t count);
  void seal(const Cipher& key, MutableBytes datagrams, size_t size);
  void end_run();
  bool is_full(LineIndex line, const Address& to);
  void flush();
  /// Sends what is waiting, and from then on nothing, since the node ends or another process
  /// has the port.
  void leave();

  /// Lets it start threads whenever the turns grow long, so that up to `threads` run with the
  /// host's own. A server's first one sends, and the next receives.
  void allow_threads(size_t threads, std::optional<Priority> priority);
  void note_turn(LocalTime now, Duration length);
  /// As PortLoad's, for the turn that was noted last.
  Duration senders_excess(Duration own) { return load_.senders_excess(own, sending_time_); }

  /// Call it a few times a second.
  void review(LocalTime now);
  /// The arrivals that the kernel has had no room for, since the last call.
  std::uint64_t take_drops() { return std::exchange(drops_, 0); }
  /// How long the socket may go unread at the recent rate before a burst could overflow it.
  [[nodiscard]] Duration patience() const { return patience_; }

  /// Appends what to wait for: room to send if any is needed, and arrivals if `listening`.
  void watch(std::vector<pollfd>& watched, bool listening) const;
  [[nodiscard]] Address address() const { return first_.socket.address(); }
  [[nodiscard]] const LineOrigins& origins() const { return lines_.origins(); }
  void set_origins(LineOrigins origins);

 private:
  struct Station {
    explicit Station(const Address& listen, const std::string& lasting_name = {})
        : socket(listen, /*shared=*/false, /*interface=*/0, lasting_name) {}

    UdpSocket socket;
    OpeningReceiver receiver{socket};
    SealingSender sender{socket};
    /// The kernel's count of the arrivals that it had no room for, which an upgrade does not reset.
    std::optional<std::uint32_t> drops;
    size_t received_since_review = 0;
    /// So much arrives that a thread would be worth its wakings.
    bool is_thick = false;
  };

  size_t receive(PortRotation::Turn turn, Station& station, Host& host, LocalTime until);
  Station& station_for(LineIndex line, const Address& to);
  std::optional<Origin> origin_for(LineIndex line, const Address& to);
  void report(const SendFailures& failures);

  EventSink& events_;
  Address listen_;
  std::map<PortRotation::Turn, Station> stations_;
  Station& first_;
  /// A server has none, since others learn its port from its packets.
  std::optional<PortRotation> rotation_;
  std::optional<TunnelServer> tunnel_server_;
  std::optional<Tunnels> tunnels_;
  LocalLines lines_;
  std::array<ReplyAddresses, kMaxLines> replies_;
  /// Takes a datagram for a line that is missing.
  Bytes discarded_;
  bool behind_ = false;
  bool has_left_ = false;
  Duration patience_{};
  LocalTime reviewed_at_ = kLongAgo;
  std::uint64_t drops_ = 0;
  LocalTime received_at_ = kLongAgo;
  /// The last datagram's ends: most datagrams continue a run to one peer.
  std::optional<std::pair<LineIndex, Address>> last_to_;
  std::optional<Origin> last_from_;
  /// Where it went instead.
  std::optional<Address> last_door_;
  /// Null if that datagram was discarded.
  SealingSender* last_sender_ = nullptr;
  PortLoad load_;
  std::optional<SpareThread::Terms> sending_thread_;
  std::optional<SpareThread::Terms> receiving_thread_;
  /// What the sending thread worked in the last turn.
  Duration sending_time_{};
  LocalTime forget_keys_at_ = kLongAgo;
};

}  // namespace lockstep
