#pragma once

// The operator's end of one call; see messages.h. It repeats its packets, but signs only one
// request, so nothing is done twice.

#include <map>

#include "core/crypto/noise.h"
#include "core/remote/messages.h"

namespace lockstep {

class RemoteCall {
 public:
  /// For the host's greeting.
  static constexpr Duration kPatience = 8s;
  /// More than the doctor, a relay's restart or an upgrade that goes back can take.
  static constexpr Duration kLongestWork = 60s;

  /// `links` are a visitor's, with an operator's key.
  RemoteCall(Links& links, RemoteRequest request, const SecretSeed& seed, LocalTime now);

  /// Call it many times a second, with the servers that are linked.
  void tick(LocalTime now, std::span<const NodeId> servers);
  /// Ignores what is for another call.
  void handle_packet(LocalTime now, NodeId server, const RemotePacket& packet);

  /// Set when the call has ended. Its text has no control characters but line breaks.
  [[nodiscard]] const std::optional<RemoteAnswer>& answer() const { return answer_; }

 private:
  void hail_afresh();
  void take_greeting(LocalTime now, const RemotePacket& packet);
  void take_page(const RemotePacket& packet);
  void judge_new_run(const RunningProgram& program);
  void end(RemoteAnswer::Kind kind, std::string text);
  [[nodiscard]] std::uint16_t first_missing_page() const;
  [[nodiscard]] bool starts_anew() const {
    return request_.action == RemoteAction::kRestart || request_.action == RemoteAction::kUpgrade;
  }

  Links& links_;
  RemoteRequest request_;
  NodeId host_;
  SecretSource secrets_;
  LocalTime ends_at_;
  LocalTime send_at_ = kLongAgo;
  /// Once the request is out, further hails watch for a new run.
  std::optional<NoiseHandshake> hail_;
  RemoteGreeting first_;
  std::optional<RemotePacket> sent_;
  std::optional<Cipher> key_;
  /// The servers that the host has been heard through. The request goes by each in turn.
  std::vector<NodeId> ways_;
  size_t turn_ = 0;
  std::map<std::uint16_t, Bytes> pages_;
  std::optional<RemoteAnswer> answer_;
};

}  // namespace lockstep
