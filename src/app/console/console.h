#pragma once

// A running node's side of the operator's commands. It keeps the controls and the host's memory in
// the state folder. Without a usable folder it warns, and the node still obeys what it hears from
// others.

#include "app/console/local_socket.h"
#include "app/console/state_file.h"
#include "core/host/host.h"
#include "core/host/reception.h"

namespace lockstep {

class Console {
 public:
  /// What only the program around the node can do.
  struct Hooks {
    std::function<void(Reply)> reload;
    std::function<void(Reply)> drain;
  };

  Console(const std::filesystem::path& state_dir, Host& host, EventSink& events, Hooks hooks);
  ~Console();
  Console(const Console&) = delete;
  Console& operator=(const Console&) = delete;

  /// Call it a few times a second, on the node's thread. It never blocks.
  void serve(LocalTime now, UtcTime date);

 private:
  void handle(LocalTime now, UtcTime date, const NodeCommand& request, const Reply& reply);
  [[nodiscard]] std::string remark_on(const ControlRecord& record) const;
  void save(LocalTime now);
  void warn(const std::exception& error, std::string_view consequence);

  StateFile controls_file_;
  StateFile memory_file_;
  Host& host_;
  EventSink& events_;
  Hooks hooks_;
  Control& control_;
  std::optional<LocalListener> listener_;
};

}  // namespace lockstep
