#pragma once

#include <map>
#include <set>

#include "app/console/local_socket.h"

namespace lockstep {

struct Description;

/// The latency of a feed that the server carries now, or nothing.
std::optional<Duration> latency_in(const Description& feed);

/// A running server, as a command deals with it. Each call blocks until it is answered.
class ServerDesk {
 public:
  virtual ~ServerDesk() = default;
  virtual DeskAnswer ask(DeskRequest request) = 0;
  using Latencies = std::map<std::string, std::optional<Duration>>;
  /// A feed has one only if the server says that it carries that feed now.
  virtual Latencies latencies_of(const std::set<std::string>& /*feeds*/) { return {}; }
  /// The clock by which its answers age.
  [[nodiscard]] virtual LocalTime now() const;

  /// Requests then bring the LogMark that lies beside this key, and answers leave one there.
  void mind_key(const std::filesystem::path& key_file, const PublicKey& authority);
  /// The same, if it is there, and they bring the servers that its folder knows of.
  void mind_admitting_key(const std::filesystem::path& key_file, const PublicKey& authority);
  /// After that, they bring an only server the secret for its copies, if this is the admitting key.
  void mind_signer(const Signer& signer);

 protected:
  void add_notes(DeskRequest& request) const;
  DeskAnswer noted(DeskAnswer answer);
  static DeskAnswer unanswered(DeskRequest::Kind asked, std::string why) {
    using enum DeskRequest::Kind;
    const bool only_reads = asked == kRead || asked == kSettle || asked == kSurvey;
    return {.outcome = {only_reads ? Outcome::Kind::kRefused : Outcome::Kind::kUnknown,
                        std::move(why)}};
  }

 private:
  PublicKey authority_{};
  std::vector<std::filesystem::path> key_files_;
  std::vector<KnownServer> admitted_;
  std::optional<LogMark> mark_;
  std::optional<SecretSeed> sources_secret_;
};

/// A node on this machine.
class LocalDesk final : public ServerDesk {
 public:
  explicit LocalDesk(std::filesystem::path state_dir) : state_dir_(std::move(state_dir)) {}

  DeskAnswer ask(DeskRequest request) override {
    add_notes(request);
    const DeskRequest::Kind asked = request.kind;
    try {
      return noted(ask_node_for<DeskAnswer>(state_dir_, {Verb::kDesk, std::move(request)}));
    } catch (const NodeSilence&) {
      return unanswered(asked, "the node gave no answer; see its log");
    }
  }
  Latencies latencies_of(const std::set<std::string>& feeds) override;

 private:
  std::filesystem::path state_dir_;
};

}  // namespace lockstep
