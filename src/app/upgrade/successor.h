#pragma once

// The process that is to take a node over, as the old one sees it.

#include <filesystem>

#include "app/upgrade/channel.h"
#include "os/net/inheritance.h"

namespace lockstep {

class Successor {
 public:
  /// Starts `program run FILE`, with the sockets. Throws std::system_error.
  Successor(const std::filesystem::path& program, const std::string& node_file,
            const std::vector<LastingSocket>& sockets);
  /// Kills it, unless it has been let go.
  ~Successor();
  Successor(const Successor&) = delete;
  Successor& operator=(const Successor&) = delete;

  void send(const UpgradeMessage& message) const { channel_.send(message); }
  void signal(int number);
  /// Waits a few ms for a message. Throws std::runtime_error, with the reason, if it has failed.
  void listen();
  void let_go() { is_ours_ = false; }

  [[nodiscard]] pid_t id() const { return id_; }
  /// Set once it is ready.
  [[nodiscard]] const std::optional<std::string>& version() const { return version_; }
  [[nodiscard]] bool is_working() const { return is_working_; }
  /// Whether it has yet to show that it still ran at that time.
  [[nodiscard]] bool may_have_hung_by(LocalTime time) const {
    return can_answer_ && heard_at_ < time;
  }
  /// It was told to stop, and has.
  [[nodiscard]] bool has_stopped() const { return has_stopped_; }

 private:
  explicit Successor(std::pair<FileDescriptor, FileDescriptor> ends);

  UpgradeChannel channel_;
  /// Until it has started.
  FileDescriptor its_end_;
  pid_t id_ = 0;
  bool is_ours_ = false;
  std::optional<std::string> version_;
  bool is_working_ = false;
  bool can_answer_ = false;
  LocalTime heard_at_ = kLongAgo;
  /// Time spent listening, which a stall of the whole host does not add to.
  Duration unanswered_for_{};
  bool is_told_to_stop_ = false;
  bool has_stopped_ = false;
};

}  // namespace lockstep
