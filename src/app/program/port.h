#pragma once

// A node has one UDP port for all its feeds and lines, so that a firewall needs one rule. Waking
// and system calls cost more than the packets do, so it reads and sends in batches.

#include <poll.h>

#include "core/host/host.h"
#include "os/net/reply_addresses.h"
#include "os/net/udp_receiver.h"
#include "os/net/udp_sender.h"

namespace lockstep {

class Port {
 public:
  /// Throws std::system_error if it cannot listen.
  Port(const Address& listen, const std::vector<LinePlace>& lines, EventSink& events);

  /// Hands the node what has arrived, and stops early at about `until`, so that a flood cannot keep
  /// it from its deadlines. Returns whether there was anything.
  bool receive(Host& host, LocalTime until);
  /// Whether receive() stopped early, and so must be called again without waiting.
  [[nodiscard]] bool behind() const { return behind_; }

  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size);
  void flush();

  /// Call it a few times a second.
  void review(LocalTime now);
  /// How long the socket may go unread at the recent rate before a burst could overflow it.
  [[nodiscard]] Duration patience() const { return patience_; }

  /// What to wait for: room to send if any is needed, and arrivals if `listening`.
  [[nodiscard]] pollfd interest(bool listening) const;
  [[nodiscard]] Address address() const { return socket_.address(); }
  [[nodiscard]] const LineOrigins& origins() const { return lines_.origins(); }
  void set_origins(LineOrigins origins);

 private:
  EventSink& events_;
  UdpSocket socket_;
  UdpReceiver receiver_{socket_};
  UdpSender sender_{socket_};
  LocalLines lines_;
  std::array<ReplyAddresses, kMaxLines> replies_;
  /// Takes a datagram for a line that is missing.
  Bytes discarded_;
  bool behind_ = false;
  Duration patience_{};
  LocalTime reviewed_at_ = kLongAgo;
  size_t received_since_review_ = 0;
  LocalTime received_at_ = kLongAgo;
  /// The last datagram's ends: most datagrams continue a run to one peer.
  std::optional<std::pair<LineIndex, Address>> last_to_;
  std::optional<Origin> last_from_;
};

}  // namespace lockstep
