#include "os/io/srt_socket.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <srt/access_control.h>

#include <algorithm>

#include "os/io/multicast.h"
#include "os/io/srt_tuning.h"
#include "os/net/os_clock.h"
#include "os/net/socket_address.h"
#include "os/net/udp_socket.h"

namespace lockstep::io {
namespace {

/// A second and a half at the highest rate. libsrt's 8,192 overflow at 120 Mbps.
constexpr int kBufferPackets = 32'768;
constexpr int kBufferBytes = kBufferPackets * 1472;
/// IP, UDP and SRT, as libsrt counts them.
constexpr int kHeaderBytes = 44;
constexpr int kBacklog = 16;
constexpr Duration kRefusedAfter = 500ms;

struct Library {
  Library() {
    // So that OpenSSL is torn down after libsrt's threads, which use it, have ended.
    OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
    // Its own log would break up ours on standard error.
    srt_setloghandler(nullptr, [](void*, int, const char*, int, const char*, const char*) {});
    srt_checked(srt_startup(), "cannot start libsrt");
  }
  ~Library() { srt_cleanup(); }
  Library(const Library&) = delete;
  Library& operator=(const Library&) = delete;
};

SRTSOCKET create_socket() {
  static const Library kLibrary;
  return srt_checked(srt_create_socket(), "cannot open an SRT socket");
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

/// 0 once the socket has closed.
std::int32_t option(SRTSOCKET socket, SRT_SOCKOPT name) {
  std::int32_t value = 0;
  int size = sizeof value;
  srt_getsockflag(socket, name, &value, &size);
  return value;
}

std::string explain_refusal(int reason) {
  if (reason == SRT_REJ_TIMEOUT || reason == SRT_REJ_UNKNOWN) return "nothing answers";
  if (reason == SRT_REJ_BADSECRET) return "the passphrase is wrong";
  if (reason == SRT_REJ_UNSECURE) return "only one side has a passphrase";
  if (reason == SRT_REJ_PEER || reason >= SRT_REJC_PREDEFINED) {
    return "the listener refuses (check the stream id)";
  }
  return srt_rejectreason_str(reason);
}

}  // namespace

int srt_checked(int result, std::string_view what) {
  if (result != SRT_ERROR) return result;
  int system_error = 0;
  const int error = srt_getlasterror(&system_error);
  if (system_error > 0)
    throw std::system_error(system_error, std::generic_category(), std::string(what));
  throw std::runtime_error(
      fmt::format("{}: {}", what, error != 0 ? srt_getlasterror_str() : "failed"));
}

SrtSocket::SrtSocket(const StreamUrl& url) : SrtSocket(create_socket(), {}) {
  set_option(id_, SRTO_RCVSYN, 0);
  set_option(id_, SRTO_SNDSYN, 0);
  // The window caps the receive buffer, so it comes first.
  set_option(id_, SRTO_FC, kBufferPackets);
  set_option(id_, SRTO_RCVBUF, kBufferBytes);
  set_option(id_, SRTO_SNDBUF, kBufferBytes);
  set_option(id_, SRTO_UDP_RCVBUF, kSocketBufferBytes);
  set_option(id_, SRTO_UDP_SNDBUF, kSocketBufferBytes);
  set_option(id_, SRTO_LATENCY, static_cast<std::int32_t>(url.latency / 1ms));
  set_option(id_, SRTO_PASSPHRASE, url.passphrase);
  if (url.key_bytes) set_option(id_, SRTO_PBKEYLEN, *url.key_bytes);
  if (!url.listener) set_option(id_, SRTO_STREAMID, url.stream_id);
  set_option(id_, SRTO_PACKETFILTER, url.srt_packet_filter);
  if (!HostPort{url.interface}.numeric()) set_option(id_, SRTO_BINDTODEVICE, url.interface);
  for (const auto& [place, value] : url.srt_tunings) {
    const SrtTuning& tuning = kSrtTunings.at(place);
    if (tuning.is_rate()) {
      set_option(id_, tuning.option, &value, sizeof value);
    } else {
      set_option(id_, tuning.option, static_cast<std::int32_t>(value));
    }
  }
}

void SrtSocket::bind(const Address& address, std::string_view failure) const {
  if (!address.is_v4()) set_option(id_, SRTO_IPV6ONLY, 0);
  const SocketAddress name(address);
  srt_checked(srt_bind(id_, name.get(), static_cast<int>(name.size())), failure);
}

SrtSocket::~SrtSocket() {
  if (id_ != SRT_INVALID_SOCK) srt_close(id_);
}

SrtSocket& SrtSocket::operator=(SrtSocket other) noexcept {
  std::swap(id_, other.id_);
  peer_ = other.peer_;
  return *this;
}

SrtSocket SrtSocket::call(const StreamUrl& url, const Worker& worker) {
  SrtSocket socket(url);
  socket.peer_ = resolve_host(url.host, url.port);
  const Address own = sending_address(socket.peer_, url.interface, url.local_port);
  socket.bind(own, "cannot call from " + own.to_string());
  const SocketAddress name(socket.peer_);
  srt_checked(srt_connect(socket.id_, name.get(), static_cast<int>(name.size())), "cannot call");
  while (srt_getsockstate(socket.id_) == SRTS_CONNECTING && !worker.stopping() &&
         srt_getrejectreason(socket.id_) == SRT_REJ_UNKNOWN) {
    worker.sleep_until(local_now() + 10ms);
  }
  if (socket.connected()) return socket;
  throw std::runtime_error("cannot call: " + explain_refusal(srt_getrejectreason(socket.id_)));
}

Duration SrtSocket::latency(SRT_SOCKOPT latency_option) const {
  return option(id_, latency_option) * 1ms;
}

size_t SrtSocket::payload_bytes() const {
  return std::max(option(id_, SRTO_MSS) - kHeaderBytes, 1);
}

std::string SrtSocket::describe(SRT_SOCKOPT latency_option) const {
  return fmt::format("{} with a latency of {} ms", peer_.to_string(),
                     latency(latency_option) / 1ms);
}

SrtListener::SrtListener(const StreamUrl& url, Worker& worker)
    : worker_(worker),
      stream_id_(url.stream_id),
      address_(resolve_host(url.host, url.port)),
      socket_(url) {
  const std::string failure = "cannot listen on " + address_.to_string();
  socket_.bind(address_, failure);
  srt_checked(srt_listen_callback(id(), screen, this), failure);
  srt_checked(srt_listen(id(), kBacklog), failure);
}

int SrtListener::screen(void* listener, SRTSOCKET caller, int /*version*/, const sockaddr* from,
                        const char* stream_id) {
  auto& self = *static_cast<SrtListener*>(listener);
  const bool right_stream = self.stream_id_.empty() || self.stream_id_ == stream_id;
  if (!right_stream) srt_setrejectreason(caller, SRT_REJX_FORBIDDEN);
  const std::lock_guard lock(self.mutex_);
  if (!self.knock_) self.knock_ = Knock{address_of(*from), local_now(), right_stream};
  return right_stream ? 0 : -1;
}

std::optional<SrtSocket> SrtListener::accept() {
  sockaddr_storage storage{};
  auto* from = reinterpret_cast<sockaddr*>(&storage);
  int size = sizeof storage;
  const SRTSOCKET accepted = srt_accept(id(), from, &size);
  if (accepted == SRT_INVALID_SOCK && srt_getsockstate(id()) != SRTS_LISTENING) {
    srt_checked(accepted, "cannot take callers");
  }

  const std::lock_guard lock(mutex_);
  if (accepted != SRT_INVALID_SOCK) {
    if (knock_ && knock_->from == address_of(*from)) knock_.reset();
    return SrtSocket(accepted, address_of(*from));
  }
  if (knock_ && local_now() - knock_->at > kRefusedAfter) {
    worker_.warn(fmt::format("refused {}, whose {} does not match", knock_->from.to_string(),
                             knock_->right_stream ? "passphrase" : "stream id"));
    knock_.reset();
  }
  return std::nullopt;
}

}  // namespace lockstep::io
