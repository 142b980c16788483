#pragma once

// A thread on another core that outputs the frames which an edge's own thread is late for. A
// hypervisor or a driver often takes one core away for longer than a frame may be late, and no
// priority helps against that; it takes two at once far less often.
//
// It is given its frames beforehand and touches nothing of the node's, since a core is most often
// taken while it is at work.

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "core/feed/frame_output.h"

namespace lockstep {

class BackupPlayout {
 public:
  /// The cues of one feed and one shift. One thread serves all feeds.
  class Lane {
   public:
    /// `output` runs on the backup thread, only between lend() and recall(), and returns
    /// whether the frame was still in time.
    Lane(BackupPlayout& backup, std::function<bool(const Cue&)> output);
    ~Lane();
    Lane(const Lane&) = delete;
    Lane& operator=(const Lane&) = delete;

    // As in FrameOutput, on the edge's own thread.
    void lend(std::vector<Cue> cues);
    std::vector<TakenCue> recall();

   private:
    friend class BackupPlayout;

    BackupPlayout& backup_;
    std::function<bool(const Cue&)> output_;
    /// They stay after a recall, to show when the next frame is due.
    std::vector<Cue> cues_;
    bool lent_ = false;
    std::vector<TakenCue> taken_;
  };

  explicit BackupPlayout(bool realtime);

  /// It outputs nothing after this.
  void dismiss() { thread_ = {}; }

 private:
  void work(const std::stop_token& stop, bool realtime);
  /// Returns when to look again.
  LocalTime output_overdue();

  std::atomic<int> busy_core_ = -1;
  /// Guards all that the lanes hold.
  std::mutex mutex_;
  std::vector<Lane*> lanes_;

  std::jthread thread_;
};

}  // namespace lockstep
