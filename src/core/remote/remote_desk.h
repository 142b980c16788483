#pragma once

// A host's end of the operators' calls, and at a server their way to other hosts. See messages.h.

#include "core/control/control.h"
#include "core/crypto/noise.h"
#include "core/remote/messages.h"

namespace lockstep {

class RemoteDesk {
 public:
  /// A genuine one, by an operator whose key counts.
  struct Task {
    PublicKey call{};
    RemoteRequest request;
    std::string caller;
  };

  RemoteDesk(Links& links, const Control& control, EventSink& events, const SecretSeed& seed);

  /// Until the first call of this, the host only passes others' calls on.
  void set_program(RunningProgram program) { program_ = std::move(program); }
  /// Each is given once, and has been logged.
  std::vector<Task> take_tasks() { return std::exchange(tasks_, {}); }
  /// Only the first counts. A restart or an upgrade that goes well needs none.
  void answer(const PublicKey& call, RemoteAnswer answer);

  void handle_visitor(LocalTime now, const Peer& from, ByteView message);
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  void tick(LocalTime now);

 private:
  struct Call {
    NoiseHandshake noise;
    std::uint64_t challenge = 0;
    Bytes greeting;
    LocalTime ends_at;
    bool has_request = false;
    /// Sealed.
    std::vector<Bytes> pages;
  };

  /// `via` is a server, or the caller itself.
  void serve(LocalTime now, NodeId via, RemotePacket packet);
  void greet(LocalTime now, const PublicKey& key);
  void take_request(LocalTime now, const RemotePacket& packet, Call& call);
  /// Empty if it may call.
  [[nodiscard]] std::string_view objection_to(LocalTime now, const Certificate& caller) const;

  Links& links_;
  const Control& control_;
  EventSink& events_;
  SecretSource secrets_;
  std::uint64_t run_;
  std::optional<RunningProgram> program_;
  std::map<PublicKey, Call> calls_;
  std::vector<Task> tasks_;
  /// The visitors that answers may go to, and until when.
  std::map<NodeId, LocalTime> callers_;
  /// Each costs key exchanges. No server can use up another's.
  std::map<NodeId, RateLimit> handshakes_;
  /// Under 1 Mbps of a site's uplink.
  RateLimit pages_{10ms, 32};
  RateLimit passed_on_{200us, 1024};
  RateLimit refusals_{1s, 10};
};

}  // namespace lockstep
