#pragma once

// libsrt has its own threads and clock, so it is used only for inputs and outputs, and never
// between nodes.

#include <srt/srt.h>

#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "core/base/address.h"
#include "os/io/stream_url.h"
#include "os/io/worker.h"

namespace lockstep::io {

/// Owns a non-blocking libsrt socket.
class SrtSocket {
 public:
  /// With the URL's options set. Throws, as do the others here.
  explicit SrtSocket(const StreamUrl& url);
  SrtSocket(SRTSOCKET accepted, const Address& peer) : id_(accepted), peer_(peer) {}
  ~SrtSocket();
  SrtSocket(SrtSocket&& other) noexcept
      : id_(std::exchange(other.id_, SRT_INVALID_SOCK)), peer_(other.peer_) {}
  SrtSocket& operator=(SrtSocket other) noexcept;

  /// Waits until the call is answered or has failed.
  static SrtSocket call(const StreamUrl& url, const Worker& worker);

  void bind(const Address& address, std::string_view failure) const;

  [[nodiscard]] SRTSOCKET id() const { return id_; }
  [[nodiscard]] const Address& peer() const { return peer_; }
  [[nodiscard]] bool connected() const { return srt_getsockstate(id_) == SRTS_CONNECTED; }
  /// As agreed for one direction: the peer may have raised it.
  [[nodiscard]] Duration latency(SRT_SOCKOPT latency_option) const;
  /// What one packet carries, by the smaller `mss` of the two ends. libsrt splits a longer message.
  [[nodiscard]] size_t payload_bytes() const;
  [[nodiscard]] std::string describe(SRT_SOCKOPT latency_option) const;

 private:
  SRTSOCKET id_;
  Address peer_;
};

/// Takes callers that have the URL's passphrase and, if it names one, its stream id.
class SrtListener {
 public:
  SrtListener(const StreamUrl& url, Worker& worker);
  SrtListener(const SrtListener&) = delete;
  SrtListener& operator=(const SrtListener&) = delete;

  [[nodiscard]] SRTSOCKET id() const { return socket_.id(); }
  [[nodiscard]] std::string describe() const { return "listening on " + address_.to_string(); }
  /// A caller that is waiting. Call it a few times a second, as it also warns of refused ones.
  std::optional<SrtSocket> accept();

 private:
  struct Knock {
    Address from;
    LocalTime at{};
    bool right_stream = false;
  };

  /// Runs on libsrt's thread.
  static int screen(void* listener, SRTSOCKET caller, int version, const sockaddr* from,
                    const char* stream_id);

  Worker& worker_;
  std::string stream_id_;
  Address address_;
  std::mutex mutex_;
  /// A caller that has not been accepted yet. libsrt reports a wrong passphrase in no other way.
  std::optional<Knock> knock_;
  /// Last, so that screen() is not called after the rest has gone.
  SrtSocket socket_;
};

/// Passes on a libsrt call's result, or throws its error.
int srt_checked(int result, std::string_view what);

}  // namespace lockstep::io
