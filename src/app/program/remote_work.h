#pragma once

// Does what operators ask of this host through the set (core/remote/messages.h). A request picks
// one of four fixed things. It names no program, no file and no argument.

#include <list>

#include "app/config/config.h"
#include "app/console/local_socket.h"
#include "core/remote/remote_desk.h"
#include "os/net/helper_threads.h"

namespace lockstep {

class RemoteWork {
 public:
  struct Hooks {
    /// Reads the node's files again. It fails only if a new start could not use them.
    std::function<void(Reply)> check_files;
    /// These two throw std::runtime_error if the moment is wrong.
    std::function<void()> restart;
    std::function<void(const std::filesystem::path&, Reply)> upgrade;
  };

  RemoteWork(RemoteDesk& desk, const Config& config, HelperThreads& helpers, EventSink& log,
             Hooks hooks);

  /// Call it a few times a second. It never blocks.
  void serve(bool is_on_trial);

 private:
  struct Job {
    RemoteDesk::Task task;
    /// Nothing says to go on to the next step.
    std::future<std::optional<RemoteAnswer>> step;
    size_t steps_begun = 0;
  };

  /// Throws std::runtime_error to refuse it.
  void begin_step(Job& job);
  /// For a step that goes on if it succeeds, and otherwise ends the job so.
  static Reply reply_for(Job& job, RemoteAnswer::Kind if_failed);
  /// Returns whether it has ended.
  bool advance(Job& job);
  void conclude(const RemoteDesk::Task& task, RemoteAnswer answer);

  RemoteDesk& desk_;
  const Config& config_;
  HelperThreads& helpers_;
  EventSink& log_;
  Hooks hooks_;
  std::uint64_t own_file_;
  std::list<Job> jobs_;
};

}  // namespace lockstep
