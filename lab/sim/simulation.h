#pragma once

#include <functional>

#include "core/node/status.h"
#include "core/telemetry/cluster_snapshot.h"
#include "lab/check/report.h"
#include "lab/world/world.h"

namespace lockstep::lab {

/// One feed, as its status port would show it.
struct FeedView {
  NodeStatus status;
  ClusterSnapshot cluster;
};

inline constexpr Duration kViewsEvery = 100ms;

/// Ways to watch a simulation. None of them, nor the number of threads, changes its course.
struct SimulationOptions {
  size_t threads = 1;
  /// Adds each role's real CPU time to the report, which then differs from run to run.
  bool times_hosts = false;
  /// Runs the jobs of each host's turn, if they are not to run in order.
  std::function<void(size_t count, const std::function<void(size_t)>& job)> run_jobs;
  /// Before each spell of a machine's work, on the thread that does it.
  std::function<void(size_t node)> on_turn;
  /// Each node's events, in order of time.
  std::function<void(TrueTime, NodeIndex, const Event&)> on_event;
  std::function<void(TrueTime, const Fault&, bool begins)> on_fault;
  /// Each frame that an edge has played.
  std::function<void(TrueTime, NodeIndex, size_t feed, const Frame&)> on_frame;
  /// Each running node's status, and the true delay of an edge's latest frame.
  std::function<void(TrueTime, NodeIndex, const NodeStatus&, std::optional<Duration>)> on_status;
  Duration status_every = 1s;
  /// Every feed in order of name, from the source that leads it or else from any that runs.
  std::function<void(TrueTime, std::vector<FeedView>)> on_views;
};

/// Runs the product's protocol core through `world` in virtual time, and judges it.
Report simulate(const World& world, const SimulationOptions& options = {});

}  // namespace lockstep::lab
