#pragma once

// An operator's call to one host, which may be behind NAT. Any server that has a link to the host
// passes the packets on. The two ends run a Noise XX handshake of their own through it, so that
// server can neither read nor forge what they say.
//
// The request rides in the handshake's last message. The host takes it only while it still holds
// its half of that handshake, which it keeps for seconds and in memory. So a request works once and
// expires, whatever becomes of the host's disk and date (journal/remote-hosts.md).

#include "core/crypto/signed.h"
#include "core/link/links.h"

namespace lockstep {

enum class RemoteAction : std::uint8_t { kDoctor, kLogs, kRestart, kUpgrade };
/// By RemoteAction, as the commands and local.toml spell them.
inline constexpr std::array<std::string_view, 4> kRemoteActions{"doctor", "logs", "restart",
                                                                "upgrade"};
constexpr std::string_view to_string(RemoteAction action) {
  return kRemoteActions.at(static_cast<size_t>(action));
}

/// On Channel::kHost. Its body is a RemotePacket.
enum class RemoteMessage : std::uint8_t { kPacket = 0x7e };

struct RemotePacket {
  enum class Step : std::uint8_t {
    kHail,
    /// A RemoteGreeting.
    kGreeting,
    /// The caller's certificate and its signed RemoteRequest. A repeat asks for the answer, from
    /// `page` on.
    kRequest,
    /// The number of pages, and one of them.
    kAnswer,
  };

  Step step = Step::kHail;
  NodeId host{};
  /// As the server knows it, which fills it in.
  NodeId caller{};
  /// The caller's ephemeral key.
  PublicKey call{};
  std::uint16_t page = 0;
  Bytes sealed;

  [[nodiscard]] bool is_for_host() const { return step == Step::kHail || step == Step::kRequest; }
  static auto fields(auto& self) {
    return std::tie(self.step, self.host, self.caller, self.call, self.page, self.sealed);
  }
};

/// By two of these, a caller sees what has come of a restart or an upgrade.
struct RunningProgram {
  std::string version;
  /// Differs for each file that is installed, even of one version.
  std::uint64_t file = 0;
  /// The last program may yet take the node back.
  bool is_on_trial = false;

  static auto fields(auto& self) { return std::tie(self.version, self.file, self.is_on_trial); }
};

struct RemoteGreeting {
  Certificate certificate;
  std::uint64_t challenge = 0;
  /// Changes with each start.
  std::uint64_t run = 0;
  RunningProgram program;

  static auto fields(auto& self) {
    return std::tie(self.certificate, self.challenge, self.run, self.program);
  }
};

struct RemoteRequest {
  static constexpr std::string_view kPurpose = "lockstep remote request";
  /// From the host's greeting.
  static constexpr Duration kLife = 10s;
  static constexpr size_t kLongestRemark = 100;

  std::string host;
  RemoteAction action = RemoteAction::kDoctor;
  /// How many of the log's last.
  std::uint32_t lines = 0;
  /// For the host's log, such as the name of an API's token.
  std::string remark;
  std::uint64_t challenge = 0;

  static auto fields(auto& self) {
    return std::tie(self.host, self.action, self.lines, self.remark, self.challenge);
  }
};

struct RemoteAnswer {
  static constexpr size_t kLongestText = 256 * 1024;
  static constexpr size_t kPageBytes = kSafeMessageBytes - 128;

  enum class Kind : std::uint8_t {
    /// Nothing was done.
    kRefused,
    kNotAllowed,
    kDone,
    /// It was tried, or the doctor has found a fault.
    kFailed,
    // The caller's own findings. After the first, nothing was done or will be.
    kSilent,
    kUnknown,
  };

  Kind kind = Kind::kRefused;
  std::string text;

  static auto fields(auto& self) { return std::tie(self.kind, self.text); }
};

/// Binds a handshake to its purpose, its set and its host.
inline Bytes remote_prologue(const Credentials& any, NodeId host) {
  return encode(std::string("lockstep remote call"), any.authority, host);
}

}  // namespace lockstep
