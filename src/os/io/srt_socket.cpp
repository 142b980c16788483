#include "os/io/srt_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <srt/access_control.h>

#include <algorithm>
#include <charconv>
#include <csignal>

#include "os/io/srt_call_ports.h"
#include "os/io/srt_handshake_filter.h"
#include "os/io/srt_tuning.h"
#include "os/net/os_clock.h"
#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

/// The fastest feed, in packets of the usual size.
constexpr int kMostPacketsASecond = 20'000;
/// A sender may raise the latency after the buffers are made. With this much more for the fastest
/// feed, an input has room for 8 s at 80 Mbps.
constexpr Duration kRaisedLatency = 1s;
/// IP, UDP and SRT, as libsrt counts them.
constexpr int kHeaderBytes = 44;
constexpr int kMoreForIpv6 = 20;
/// An older handshake has no key in it, so libsrt would connect a peer without the passphrase.
constexpr std::int32_t kFirstToShowKey = 0x01'03'00;
/// An output receives nothing, but each call makes this room, even one that is then refused.
constexpr int kUnusedPackets = 1024;

/// For the call that this thread of libsrt's is judging.
thread_local std::function<void(int reason)> on_refusal;

/// libsrt's log would break up ours on standard error. Yet only there does it tell a listener why
/// it has refused a call.
void read_log(void* /*unused*/, int /*level*/, const char* /*file*/, int /*line*/,
              const char* /*area*/, const char* message) {
  constexpr std::string_view kMark = "rsp(REJECT): ";
  constexpr int kFirstReason = 1000;
  const std::string_view text = message;
  const size_t mark = text.find(kMark);
  if (mark == std::string_view::npos || !on_refusal) return;
  int reason = kFirstReason;
  std::from_chars(text.begin() + mark + kMark.size(), text.end(), reason);
  std::exchange(on_refusal, {})(reason - kFirstReason);
}

struct Library {
  Library() {
    // So that OpenSSL is torn down after libsrt's threads, which may use it, have ended.
    OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
    srt_setloghandler(nullptr, read_log);
    // Checking a URL may start its first thread before the program has arranged its signals.
    sigset_t all{};
    sigset_t usual{};
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &usual);
    const int result = srt_startup();
    pthread_sigmask(SIG_SETMASK, &usual, nullptr);
    if (result != SRT_ERROR) return;
    // Or it would count as started when this is tried again.
    srt_cleanup();
    throw std::runtime_error("cannot start libsrt");
  }
  ~Library() { srt_cleanup(); }
  Library(const Library&) = delete;
  Library& operator=(const Library&) = delete;
};

void start_library() { static const Library kLibrary; }

SRTSOCKET create_socket() {
  start_library();
  return srt_checked(srt_create_socket(), "cannot open an SRT socket");
}

int create_poller() {
  start_library();
  return srt_checked(srt_epoll_create(), "cannot poll");
}

void set_option(SRTSOCKET socket, SRT_SOCKOPT option, const void* value, size_t size) {
  srt_checked(srt_setsockflag(socket, option, value, static_cast<int>(size)),
              "cannot set an SRT option");
}

void set_option(SRTSOCKET socket, SRT_SOCKOPT option, std::int32_t value) {
  set_option(socket, option, &value, sizeof value);
}

void set_option(SRTSOCKET socket, SRT_SOCKOPT option, const std::string& text) {
  if (!text.empty()) set_option(socket, option, text.data(), text.size());
}

/// For what the URL says, which libsrt may refuse.
void set_named(std::string_view name, SRTSOCKET socket, SRT_SOCKOPT option, const void* value,
               size_t size) {
  if (srt_setsockflag(socket, option, value, static_cast<int>(size)) == 0) return;
  throw std::runtime_error(fmt::format("libsrt refuses this {}", name));
}

void set_tuning(SRTSOCKET socket, const SrtTuning& tuning, std::int64_t value) {
  const auto set = [&](const auto& typed) {
    set_named(tuning.key, socket, tuning.option, &typed, sizeof typed);
  };
  const auto small = static_cast<std::int32_t>(value / tuning.divisor);
  if (tuning.option == SRTO_LINGER) return set(linger{.l_onoff = small, .l_linger = small});
  tuning.is_rate() ? set(value) : set(small);
}

/// libsrt sets up an input's room between getting a call and noting its time, and all that the
/// connection carries is late by as long as that took. So room must not be generous.
void set_buffers(SRTSOCKET socket, const StreamUrl& url) {
  const int held =
      url.is_input ? srt_packets_for(url, url.latency + kRaisedLatency) : kUnusedPackets;
  // The window caps the receive buffer, so it comes first.
  set_option(socket, SRTO_FC, held);
  set_option(socket, SRTO_RCVBUF, held * kSrtPacketBytes);
  // This one grows only as it fills, and the receiver may ask for any latency. So the writer sets
  // the limit, once that is known.
  set_option(socket, SRTO_SNDBUF, kMostSrtPackets * kSrtPacketBytes);
  const int socket_bytes = std::max(kSocketBufferBytes, url.least_socket_bytes);
  set_option(socket, SRTO_UDP_RCVBUF, socket_bytes);
  set_option(socket, SRTO_UDP_SNDBUF, socket_bytes);
}

/// 0 once the socket has closed.
std::int32_t option(SRTSOCKET socket, SRT_SOCKOPT name) {
  std::int32_t value = 0;
  int size = sizeof value;
  srt_getsockflag(socket, name, &value, &size);
  return value;
}

}  // namespace

// libsrt does nothing if it has not started, or has stopped already.
void stop_srt_library() {
  close_srt_call_ports();
  srt_cleanup();
}

int srt_packets_for(const StreamUrl& url, Duration latency) {
  return std::max(static_cast<int>(kMostPacketsASecond * to_seconds(latency + 2s)),
                  url.srt_least_packets);
}

std::string explain_srt_refusal(int reason) {
  if (reason == SRT_REJ_TIMEOUT || reason == SRT_REJ_UNKNOWN) return "nothing answers";
  if (reason == SRT_REJ_BADSECRET) return "the passphrase is wrong";
  if (reason == SRT_REJ_UNSECURE) return "only one side has a passphrase";
  if (reason == SRT_REJ_FILTER) return "the two sides' packetfilter options do not agree";
  if (reason == SRT_REJX_UNAUTHORIZED) return "the listener does not allow this caller";
  if (reason == SRT_REJX_OVERLOAD) return "the listener has as many callers as it takes";
  if (reason == SRT_REJ_PEER || reason >= SRT_REJC_PREDEFINED) {
    return "the listener refuses (check the stream id)";
  }
  return srt_rejectreason_str(reason);
}

SrtPoller::SrtPoller() : id_(create_poller()) { srt_epoll_set(id_, SRT_EPOLL_ENABLE_EMPTY); }

void SrtPoller::add(SRTSOCKET socket, SRT_EPOLL_OPT event) const {
  const int events = static_cast<int>(event) | int{SRT_EPOLL_ERR};
  srt_checked(srt_epoll_add_usock(id_, socket, &events), "cannot poll");
}

bool SrtPoller::wait(Duration longest) const {
  SRT_EPOLL_EVENT event{};
  return srt_epoll_uwait(id_, &event, 1, longest / 1ms) != 0;
}

void on_srt_refusal(std::function<void(int reason)> handler) { on_refusal = std::move(handler); }

int srt_checked(int result, std::string_view what) {
  if (result != SRT_ERROR) return result;
  int system_error = 0;
  const int error = srt_getlasterror(&system_error);
  if (system_error > 0)
    throw std::system_error(system_error, std::generic_category(), std::string(what));
  throw std::runtime_error(
      fmt::format("{}: {}", what, error != 0 ? srt_getlasterror_str() : "failed"));
}

void set_srt_options(SRTSOCKET socket, const StreamUrl& url) {
  set_option(socket, SRTO_RCVSYN, 0);
  set_option(socket, SRTO_SNDSYN, 0);
  set_option(socket, SRTO_IPV6ONLY, 0);
  set_buffers(socket, url);
  set_option(socket, SRTO_LATENCY, static_cast<std::int32_t>(url.latency / 1ms));
  if (url.srt_back_latency) {
    set_option(socket, url.is_input ? SRTO_PEERLATENCY : SRTO_RCVLATENCY,
               static_cast<std::int32_t>(*url.srt_back_latency / 1ms));
  }
  set_option(socket, SRTO_PASSPHRASE, url.passphrase);
  if (url.key_bytes) set_option(socket, SRTO_PBKEYLEN, *url.key_bytes);
  if (url.ttl) set_option(socket, SRTO_IPTTL, *url.ttl);
  if (url.tos) set_option(socket, SRTO_IPTOS, *url.tos);
  if (!url.listener) set_option(socket, SRTO_STREAMID, url.stream_id);
  const std::string& filter = url.srt_packet_filter;
  if (!filter.empty()) {
    set_named("packetfilter; write it as in fec,cols:10,rows:5,layout:even", socket,
              SRTO_PACKETFILTER, filter.data(), filter.size());
  }
  const auto payload_bytes = static_cast<std::int32_t>(url.datagram_bytes);
  set_named("pkt_size", socket, SRTO_PAYLOADSIZE, &payload_bytes, sizeof payload_bytes);
  for (const auto& [place, value] : url.srt_tunings)
    set_tuning(socket, kSrtTunings.at(place), value);
  if (!url.passphrase.empty() && option(socket, SRTO_MINVERSION) < kFirstToShowKey)
    set_option(socket, SRTO_MINVERSION, kFirstToShowKey);
}

SrtSocket::SrtSocket(const StreamUrl& url) : SrtSocket(create_socket(), {}) {
  set_srt_options(id_, url);
}

UdpSocket SrtSocket::bind(const Place& place, bool shared, std::string_view failure) const {
  UdpSocket ours(place.own, shared, place.interface);
  // Only now, so that a port that is taken is still noticed, but this holds up no successor.
  ours.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  use(ours, failure);
  return ours;
}

void SrtSocket::use(const UdpSocket& port, std::string_view failure) const {
  filter_handshakes(port);
  // libsrt expects it to block, and will close it.
  checked(fcntl(port.descriptor(), F_SETFL, 0), failure);
  const int theirs = checked(fcntl(port.descriptor(), F_DUPFD_CLOEXEC, 0), failure);
  srt_checked(srt_bind_acquire(id_, theirs), failure);
}

SrtSocket::~SrtSocket() {
  if (id_ != SRT_INVALID_SOCK) srt_close(id_);
}

SrtSocket& SrtSocket::operator=(SrtSocket other) noexcept {
  std::swap(id_, other.id_);
  peer_ = other.peer_;
  std::swap(record_, other.record_);
  std::swap(kept_, other.kept_);
  return *this;
}

SrtSocket SrtSocket::call(const StreamUrl& url, Worker& worker,
                          const std::function<void()>& meanwhile) {
  SrtSocket socket(url);
  const Place place = worker.locate(url);
  socket.peer_ = place.address;
  const std::string failure = "cannot call from " + place.own.to_string();
  // This way several callers can have one port.
  const auto share = [&](const Address& port) {
    const SocketAddress own(port);
    srt_checked(srt_bind(socket.id_, own.get(), static_cast<int>(own.size())), failure);
  };
  if (place.own.port == 0) {
    const SrtCallPort port = lease_srt_call_port(url, place, failure);
    share(port.own);
    socket.record_ = port.record;
    socket.keep(port.lease);
  } else if (place.interface == 0) {
    share(place.own);
    socket.record_ = SrtPeers::of_shared_port(place.own, socket.peer_);
  } else {
    UdpSocket port = socket.bind(place, /*shared=*/false, failure);
    socket.record_ = std::make_shared<SrtPeers>(std::move(port), socket.peer_);
  }
  if (socket.record_) filter_handshakes(socket.record_->socket());
  const SocketAddress name(socket.peer_);
  // The socket's state reads as broken for a moment while libsrt takes the answer.
  const SrtPoller ending;
  ending.add(socket.id_, SRT_EPOLL_OUT);
  srt_checked(srt_connect(socket.id_, name.get(), static_cast<int>(name.size())), "cannot call");
  while (!ending.wait(meanwhile ? 0ms : 10ms) && !worker.stopping() &&
         srt_getrejectreason(socket.id_) == SRT_REJ_UNKNOWN) {
    socket.tend(local_now());
    if (meanwhile) meanwhile();
  }
  if (!socket.connected()) {
    throw std::runtime_error("cannot call: " +
                             explain_srt_refusal(srt_getrejectreason(socket.id_)));
  }
  if (socket.record_) socket.keep(socket.record_->hold(local_now(), socket.peer_));
  worker.note_answer();
  return socket;
}

Duration SrtSocket::latency(SRT_SOCKOPT latency_option) const {
  return option(id_, latency_option) * 1ms;
}

bool SrtSocket::repairs_by_fec_alone() const {
  std::array<char, 512> filter{};
  int size = filter.size() - 1;
  return srt_getsockflag(id_, SRTO_PACKETFILTER, filter.data(), &size) == 0 &&
         std::string_view(filter.data()).find("arq:never") != std::string_view::npos;
}

bool SrtSocket::holds_packets() const { return option(id_, SRTO_RCVDATA) > 0; }

size_t SrtSocket::unconfirmed_packets() const { return option(id_, SRTO_SNDDATA); }

size_t SrtSocket::payload_bytes() const {
  return std::max(option(id_, SRTO_MSS) - kHeaderBytes, 1);
}

size_t SrtSocket::fitting_bytes() const {
  return std::max(option(id_, SRTO_MSS) - kHeaderBytes - (peer_.is_v4() ? 0 : kMoreForIpv6), 1);
}

std::string SrtSocket::describe(SRT_SOCKOPT latency_option) const {
  return fmt::format("{} with a latency of {} ms", peer_.to_string(),
                     latency(latency_option) / 1ms);
}

}  // namespace lockstep::io
