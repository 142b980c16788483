#pragma once

// Judges a listener's calls on libsrt's threads, and keeps the last refusal for ours.
//
// Those threads may outlive a listener, since the next one on its port inherits them. So they hold
// only a key, and look it up under a lock.

#include <srt/srt.h>

#include <optional>
#include <string>

#include "core/base/address.h"

namespace lockstep::io {

class SrtScreen {
 public:
  struct Refusal {
    Address from;
    /// As libsrt numbers them.
    int reason = 0;
  };

  /// An empty `stream_id` lets every one pass.
  explicit SrtScreen(const std::string& stream_id);
  ~SrtScreen();
  SrtScreen(const SrtScreen&) = delete;
  SrtScreen& operator=(const SrtScreen&) = delete;

  /// For a socket that does not listen yet. Throws `failure` if it cannot.
  void guard(SRTSOCKET socket, std::string_view failure);
  std::optional<Refusal> take_refusal();
};

}  // namespace lockstep::io
