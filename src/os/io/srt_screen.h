#pragma once

// Judges the calls to one port on libsrt's threads: which stream a caller asks for, whether it may
// have that, and with which passphrase. It keeps its verdicts for our thread.
//
// libsrt's threads may outlive a port, so they hold only a key, and look it up under a lock.

#include <srt/srt.h>

#include <memory>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "os/io/srt_socket.h"

namespace lockstep::io {

class SrtScreen {
 public:
  /// One listener's URL. Two that are equal are still two streams.
  using Stream = std::shared_ptr<const StreamUrl>;
  struct Refusal {
    Address from;
    /// Null if no stream has the id.
    Stream stream;
    std::string reason;
  };

  SrtScreen();
  ~SrtScreen();
  SrtScreen(const SrtScreen&) = delete;
  SrtScreen& operator=(const SrtScreen&) = delete;

  /// Of two with one id, as in a reload, the later gets the callers. One with no id gets those that
  /// no other does.
  void add(Stream stream);
  void remove(const Stream& stream);

  /// For a socket that does not listen yet, and its record. Throws `failure` if it cannot.
  void guard(SRTSOCKET socket, const std::shared_ptr<SrtPeers>& peers, std::string_view failure);
  /// Seats a caller that libsrt has accepted, and returns the stream whose passphrase it has shown.
  /// Null if that has gone, or has no seat left.
  Stream seat(SrtSocket& caller);
  std::vector<Refusal> take_refusals();
  /// Whether calls have lately failed so often that they should be slowed.
  [[nodiscard]] bool has_failing_callers() const;

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace lockstep::io
