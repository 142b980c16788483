#include "app/console/server_desk.h"

#include "app/keys/mark_file.h"
#include "app/keys/server_list.h"
#include "core/crypto/sources_secret.h"
#include "core/host/reception.h"
#include "os/net/os_clock.h"

namespace lockstep {

std::optional<Duration> latency_in(const Description& feed) {
  const bool carries_it = feed.state == NodeState::kLive || feed.state == NodeState::kStandby;
  return carries_it ? std::optional(feed.latency) : std::nullopt;
}

LocalTime ServerDesk::now() const { return local_now(); }

void ServerDesk::mind_key(const std::filesystem::path& key_file, const PublicKey& authority) {
  authority_ = authority;
  key_files_.push_back(key_file);
  if (!mark_) mark_ = mark_beside(key_file, authority);
}

void ServerDesk::mind_admitting_key(const std::filesystem::path& key_file,
                                    const PublicKey& authority) {
  if (std::error_code unknown; !exists(key_file, unknown)) return;
  admitted_ = servers_admitted_by(key_file, authority);
  mind_key(key_file, authority);
}

void ServerDesk::mind_signer(const Signer& signer) {
  const Authority* key = std::get_if<Authority>(&signer);
  if (key != nullptr && admitted_.size() == 1) sources_secret_ = sources_secret_of(*key);
}

void ServerDesk::add_notes(DeskRequest& request) const {
  request.sources_secret = sources_secret_;
  request.admitted = admitted_;
  request.mark = mark_;
}

DeskAnswer ServerDesk::noted(DeskAnswer answer) {
  if (!answer.mark) return answer;
  mark_ = answer.mark;
  for (const std::filesystem::path& file : key_files_)
    leave_mark_beside(file, authority_, *answer.mark);
  return answer;
}

ServerDesk::Latencies LocalDesk::latencies_of(const std::set<std::string>& feeds) {
  Latencies latencies;
  for (const std::string& feed : feeds) {
    latencies[feed] =
        latency_in(ask_node_for<Description>(state_dir_, {Verb::kDescribe, {.name = feed}}));
  }
  return latencies;
}

}  // namespace lockstep
