#pragma once

// Owns a running librist context with the URL's one peer, which calls or listens. librist's own
// threads connect, repair and call again, so this is made once and then only read or written.

#include <librist/librist.h>

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "os/io/stream_url.h"
#include "os/io/worker.h"

namespace lockstep::io {

class RistLink {
 public:
  enum class Role : std::uint8_t { kReceiver, kSender };

  /// Throws if it cannot be opened.
  RistLink(const StreamUrl& url, Role role);
  RistLink(const RistLink&) = delete;
  RistLink& operator=(const RistLink&) = delete;

  [[nodiscard]] rist_ctx* context() const { return context_.get(); }
  /// Whether a peer answers.
  [[nodiscard]] bool connected() const;
  /// Such as "listening on 127.0.0.1:9000" or "calling 127.0.0.1:9000".
  [[nodiscard]] const std::string& describe() const { return description_; }
  /// Warns of what librist has complained of since the last call. Call it a few times a second.
  void pass_on_complaints(Worker& worker);

 private:
  // These run on librist's threads.
  static int note_log(void* link, rist_log_level level, const char* message);
  static void note_connection(void* link, rist_peer* peer, rist_connection_status status);

  /// Throws with librist's last complaint if `result` is a failure.
  void check(int result, std::string_view what);

  std::string description_;
  /// librist's, if it drops what is not encrypted.
  std::optional<int> guarded_socket_;
  std::uint32_t dropped_ = 0;
  mutable std::mutex mutex_;
  std::string complaint_;
  std::vector<const rist_peer*> peers_;
  rist_logging_settings logging_;
  /// Last, so that no call comes after the rest has gone.
  std::unique_ptr<rist_ctx, decltype(&rist_destroy)> context_{nullptr, rist_destroy};
};

}  // namespace lockstep::io
