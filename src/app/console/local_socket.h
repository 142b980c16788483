#pragma once

// How commands reach a running node: a Unix socket in its state folder, open to its own user.

#include <deque>
#include <filesystem>
#include <functional>

#include "core/base/message.h"
#include "core/control/desk.h"
#include "os/net/file_descriptor.h"

namespace lockstep {

enum class Verb : std::uint8_t {
  /// Answered by a DeskAnswer.
  kDesk,
  kList,
  /// Before the request's control or revocation is given: what to tell the operator besides. It
  /// fails
  /// if the control cannot work.
  kAdvise,
  kDescribe,
  kReload,
  kDrain,
  /// After it: why a feed here does not obey it, if one does not.
  kCheck,
  /// To the program whose path is the request's name.
  kUpgrade,
  /// For the feed that is the request's name, or for all.
  kTakeLease,
};

struct NodeCommand {
  Verb verb = Verb::kList;
  DeskRequest request;

  static auto fields(auto& self) { return std::tie(self.verb, self.request); }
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

/// With the node's reason.
struct NodeRefusal : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct NodeSilence : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The node's answer. Throws one of those, or std::runtime_error if the node cannot be reached. By
/// default it waits for as long as the verb can take.
std::string ask_node(const std::filesystem::path& state_dir, const NodeCommand& request,
                     std::optional<std::chrono::seconds> limit = {});

template <class Answer>
Answer ask_node_for(const std::filesystem::path& state_dir, const NodeCommand& request) {
  std::optional<Answer> answer = decode_body<Answer>(bytes_of(ask_node(state_dir, request)));
  if (!answer) throw std::runtime_error("the node's answer cannot be read");
  return *std::move(answer);
}

}  // namespace lockstep
