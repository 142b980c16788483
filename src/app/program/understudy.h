#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "core/feed/frame_output.h"

namespace lockstep {

/// A thread on another core that outputs the frames which an edge's own thread is late for. A
/// hypervisor or a driver often takes one core away for longer than a frame may be late, and no
/// priority helps against that; it takes two at once far less often.
///
/// It is given its frames beforehand and touches nothing of the node's, since a core is most often
/// taken while it is at work.
class Understudy {
 public:
  /// `output` runs on the new thread, only between lend() and recall(), and returns whether the
  /// frame was still in time.
  Understudy(bool realtime, std::function<bool(const Cue&)> output);

  // As in FrameOutput, on the edge's own thread.
  void lend(std::vector<Cue> cues);
  std::vector<Cue> recall();

  /// It outputs nothing after this.
  void dismiss() { thread_ = {}; }

 private:
  void work(const std::stop_token& stop, bool realtime);
  /// Returns when to look again.
  LocalTime output_overdue();

  std::function<bool(const Cue&)> output_;
  std::atomic<int> busy_core_ = -1;

  std::mutex mutex_;
  /// They stay after a recall, to show when the next frame is due.
  std::vector<Cue> cues_;
  bool lent_ = false;
  std::vector<Cue> played_;

  std::jthread thread_;
};

}  // namespace lockstep
