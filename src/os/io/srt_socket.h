#pragma once

// libsrt has its own threads and clock, so it is used only for inputs and outputs, and never
// between nodes.

#include <srt/srt.h>

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "core/base/address.h"
#include "os/io/srt_peers.h"
#include "os/io/stream_url.h"
#include "os/io/worker.h"
#include "os/net/udp_socket.h"

namespace lockstep::io {

/// Frees the ports of closed sockets, which libsrt keeps for seconds. No socket may follow.
void stop_srt_library();

/// Owns a non-blocking libsrt socket.
class SrtSocket {
 public:
  /// With the URL's options set. Throws, as do the others here.
  explicit SrtSocket(const StreamUrl& url);
  SrtSocket(SRTSOCKET accepted, const Address& peer) : id_(accepted), peer_(peer) {}
  ~SrtSocket();
  SrtSocket(SrtSocket&& other) noexcept
      : id_(std::exchange(other.id_, SRT_INVALID_SOCK)),
        peer_(other.peer_),
        record_(std::move(other.record_)),
        kept_(std::move(other.kept_)) {}
  SrtSocket& operator=(SrtSocket other) noexcept;

  /// Waits until the call is answered or has failed. `meanwhile` takes the place of a short sleep.
  static SrtSocket call(const StreamUrl& url, Worker& worker,
                        const std::function<void()>& meanwhile = {});

  /// Binds a socket of ours, which will not keep a successor from its port while libsrt holds on to
  /// it. A `shared` port may be held by another such socket. Returns it, now blocking.
  UdpSocket bind(const Place& place, bool shared, std::string_view failure) const;
  /// Gives libsrt a socket that is bound already, and makes it block.
  void use(const UdpSocket& port, std::string_view failure) const;

  /// Keeps a call on record for the next run, and ends the last run's. Call it many times a second.
  void tend(LocalTime now) {
    if (record_) record_->tend_if_due(now);
  }
  /// For what counts the connection for as long as it lasts.
  void keep(std::shared_ptr<const void> token) { kept_.push_back(std::move(token)); }

  [[nodiscard]] SRTSOCKET id() const { return id_; }
  [[nodiscard]] const Address& peer() const { return peer_; }
  [[nodiscard]] bool connected() const { return srt_getsockstate(id_) == SRTS_CONNECTED; }
  /// As agreed for one direction: the peer may have raised it.
  [[nodiscard]] Duration latency(SRT_SOCKOPT latency_option) const;
  /// Whether the packet filter that was agreed has the receiver ask for no repairs.
  [[nodiscard]] bool repairs_by_fec_alone() const;
  /// Whether packets have come that are not due yet.
  [[nodiscard]] bool holds_packets() const;
  /// How many have been given to it to send, and are not yet known to have arrived.
  [[nodiscard]] size_t unconfirmed_packets() const;
  /// What one packet carries, by the smaller `mss` of the two ends. libsrt splits a longer message.
  [[nodiscard]] size_t payload_bytes() const;
  /// What fits within that `mss` in truth, since libsrt counts IPv4's header over IPv6 too.
  [[nodiscard]] size_t fitting_bytes() const;
  [[nodiscard]] std::string describe(SRT_SOCKOPT latency_option) const;

 private:
  SRTSOCKET id_;
  Address peer_;
  std::shared_ptr<SrtPeers> record_;
  std::vector<std::shared_ptr<const void>> kept_;
};

/// How many packets of the usual size the fastest feed needs room for at that latency.
int srt_packets_for(const StreamUrl& url, Duration latency);

/// For a socket that is not yet bound or connected. Throws.
void set_srt_options(SRTSOCKET socket, const StreamUrl& url);

/// Waits for any of its sockets, and even while it has none.
class SrtPoller {
 public:
  SrtPoller();
  ~SrtPoller() { srt_epoll_release(id_); }
  SrtPoller(const SrtPoller&) = delete;
  SrtPoller& operator=(const SrtPoller&) = delete;

  /// For that event, or an error. Throws.
  void add(SRTSOCKET socket, SRT_EPOLL_OPT event) const;
  void remove(SRTSOCKET socket) const { srt_epoll_remove_usock(id_, socket); }
  /// Returns false if the time ran out.
  bool wait(Duration longest) const;

 private:
  int id_;
};

/// Has `handler` told why libsrt refuses the call that this thread of libsrt's is judging, if it
/// does.
void on_srt_refusal(std::function<void(int reason)> handler);
/// For a reason that libsrt gives a caller.
std::string explain_srt_refusal(int reason);

/// Passes on a libsrt call's result, or throws its error.
int srt_checked(int result, std::string_view what);

}  // namespace lockstep::io
