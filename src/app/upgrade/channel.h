#pragma once

// What the old and the new program say to each other in an upgrade. They are different releases, so
// every message here can only grow.

#include <optional>

#include "core/base/message.h"
#include "core/base/time.h"
#include "os/net/file_descriptor.h"

namespace lockstep {

/// In the new program's environment: the number of its end of the channel.
inline constexpr const char* kUpgradeVariable = "LOCKSTEP_UPGRADE_FD";

/// In the order in which they are said.
enum class UpgradeStep : std::uint8_t {
  /// Old: the sockets that the new program has inherited.
  kSockets,
  /// New: it has read the node's files and can run with them. It gives its version.
  kReady,
  /// Old: it has left the network. It gives what Host::hand_over() gave.
  kGo,
  /// Old: it has played its last frame and closed its files. It gives the record's last entries.
  kEnded,
  /// New: it has the feed. This may come before kEnded.
  kWorking,
  /// New, at any time: why it is about to exit.
  kFailed,
  /// Old, again and again after kWorking. The new program's main loop says it back.
  kAlive,
};

struct UpgradeMessage {
  struct Socket {
    std::string name;
    std::uint32_t descriptor = 0;
    std::uint32_t history = 0;

    static auto fields(auto& self) { return std::tie(self.name, self.descriptor, self.history); }
  };

  UpgradeStep step = UpgradeStep::kSockets;
  std::string text;
  Bytes state;
  std::vector<Socket> sockets;
  /// With kReady: it will say kAlive back.
  bool answers = false;

  static auto fields(auto& self) {
    return std::tie(self.step, self.text, self.state, self.sockets, self.answers);
  }
};

/// One end of a stream socket.
class UpgradeChannel {
 public:
  explicit UpgradeChannel(FileDescriptor socket);

  /// Says nothing of a failure, since each side learns by itself that the other has gone.
  void send(const UpgradeMessage& message) const;
  /// Waits for so long at most.
  std::optional<UpgradeMessage> receive(Duration patience);
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  FileDescriptor socket_;
  bool is_closed_ = false;
};

}  // namespace lockstep
