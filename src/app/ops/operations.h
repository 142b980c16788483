#pragma once

#include <functional>
#include <memory>

#include "app/ops/settings.h"
#include "app/ops/snapshot.h"
#include "core/node/node.h"

namespace lockstep {

/// All that an operator sees of a running node: telemetry, the status port and the as-run record.
/// It attaches itself to the node, and does its slow work on threads of its own.
class Operations {
 public:
  /// Called on the node's thread, ten times a second.
  using HostReader = std::function<HostStatus()>;

  /// `seed` must differ from one start to the next. Throws if a stated address cannot be bound.
  Operations(const StatusSettings& settings, const std::filesystem::path& state_dir, Node& node,
             EventSink& events, std::uint64_t seed, HostReader read_host = {});
  /// Waits until the record is on disk.
  ~Operations();
  Operations(const Operations&) = delete;
  Operations& operator=(const Operations&) = delete;

  /// Closes the record and tells the sources that this node stops on purpose. Send the node's
  /// datagrams once more afterwards.
  void stop(LocalTime now);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
