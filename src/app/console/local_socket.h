#pragma once

// How commands reach a running node: a Unix socket in its state folder, open to its own user.

#include <deque>
#include <filesystem>
#include <functional>

#include "core/base/message.h"
#include "core/crypto/record.h"
#include "os/net/file_descriptor.h"

namespace lockstep {

enum class Verb : std::uint8_t {
  kIssue,
  kList,
  kGetProgress,
  kDescribe,
  kReload,
  kDrain,
  kGetRights,
  /// For a control that is to be signed for all feeds.
  kGetVersion,
  /// What the node's neighbours have said so far no longer counts for kIsHeard.
  kDoubtPeers,
  /// Whether a source answers the node, and holds the same records.
  kIsHeard,
};

struct NodeCommand {
  Verb verb = Verb::kList;
  /// One control, or the pages of the rights.
  std::vector<ControlRecord> records;
  /// If empty, kIssue is for each of the source's feeds.
  std::string feed;
  /// For kGetRights: how many records the caller has already.
  std::uint32_t skipped = 0;

  static auto fields(auto& self) {
    return std::tie(self.verb, self.records, self.feed, self.skipped);
  }
};

/// How far the records of a kIssue have come.
struct Progress {
  /// Why they are not in force at this node, if they are not.
  std::string hindrance;
  /// Nothing later can put them into force.
  bool is_overtaken = false;
  bool is_stored = false;
  /// Why the node's writes fail, if they do.
  std::string disk_trouble;
  /// They are where the feeds come from, so no site can get one past them.
  bool has_reached_source = false;
  std::uint32_t peers = 0;
  std::uint32_t peers_behind = 0;

  static auto fields(auto& self) {
    return std::tie(self.hindrance, self.is_overtaken, self.is_stored, self.disk_trouble,
                    self.has_reached_source, self.peers, self.peers_behind);
  }
};

/// To be called once, at any time. `answer` is the reason if it failed.
using Reply = std::function<void(bool succeeded, std::string_view answer)>;

/// The node's end. It never blocks.
class LocalListener {
 public:
  /// Makes the folder if need be. Throws std::runtime_error, as when another node uses it.
  explicit LocalListener(const std::filesystem::path& state_dir);
  ~LocalListener();
  LocalListener(const LocalListener&) = delete;
  LocalListener& operator=(const LocalListener&) = delete;

  /// Hands over the requests that have come.
  void serve(const std::function<void(const NodeCommand&, Reply)>& handle);
  /// False once its file is deleted, or another disk is mounted over it. It may block, and any
  /// thread may call it.
  [[nodiscard]] bool can_be_found() const;

 private:
  std::filesystem::path path_;
  FileDescriptor folder_;
  FileDescriptor socket_;
  /// Connected, but yet to speak; oldest first.
  std::deque<FileDescriptor> callers_;
};

struct NotRunning : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The node's answer. Throws NotRunning, or std::runtime_error with the node's reason.
std::string ask_node(const std::filesystem::path& state_dir, const NodeCommand& request);

template <class Answer>
Answer ask_node_for(const std::filesystem::path& state_dir, const NodeCommand& request) {
  std::optional<Answer> answer = decode_body<Answer>(bytes_of(ask_node(state_dir, request)));
  if (!answer) throw std::runtime_error("the node's answer is too long to be read");
  return *std::move(answer);
}

}  // namespace lockstep
