#pragma once

// A thread on another processor that outputs the frames which an edge's own thread is late for. A
// hypervisor or a driver often takes one processor away for longer than a frame may be late, and no
// priority helps against that; it takes two at once far less often.
//
// Either thread can stop at any instant, so neither may hold anything that the other needs. They
// never share a processor, the backup is given its frames beforehand, and a list of frames is
// replaced in one atomic step. Only a stop in the middle of a write holds up the other thread, as
// it must, or frames would leave out of order.
//
// When many feeds' keyframes fall together, two threads cannot write them all inside the window.
// A thread that finds more than one feed overdue then wakes a spare thread, which does the same.
// Each takes whole cues, so every frame is still judged by the clock just before its own write.

#include <semaphore.h>

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <shared_mutex>
#include <thread>

#include "core/feed/frame_output.h"

namespace lockstep {

class BackupPlayout {
 public:
  /// The cues of one feed and one shift. One thread serves all feeds.
  class Lane {
   public:
    /// `output` runs on any of the threads, never on two at once, and returns whether the frame was
    /// still in time.
    Lane(BackupPlayout& backup, std::function<bool(const Cue&)> output);
    ~Lane();
    Lane(const Lane&) = delete;
    Lane& operator=(const Lane&) = delete;

    /// As in FrameOutput, on the edge's own thread.
    std::vector<TakenCue> play(LocalTime now, std::vector<Cue> cues);
    std::vector<TakenCue> collect_taken();

   private:
    friend class BackupPlayout;

    struct List {
      std::vector<TakenCue> cues;
      /// Of the first that is not yet taken. It alone may be read without taking a cue.
      std::atomic<LocalTime> next_due = kNever;
    };

    struct Progress {
      /// How often the list has been replaced.
      std::uint32_t lists = 0;
      /// Taking a cue is two steps, so this is odd while a thread writes.
      std::uint32_t steps = 0;

      [[nodiscard]] size_t taken() const { return steps / 2; }
      [[nodiscard]] bool is_writing() const { return steps % 2 == 1; }
    };

    List& list_at(Progress progress) { return lists_[progress.lists % 2]; }
    [[nodiscard]] Progress progress_between_writes() const;
    /// Outputs the next cue, unless it is due after `time` or the other thread has taken it.
    /// `queued_for` is the processor time that this thread has just spent on other writes.
    bool take_next(LocalTime time, Duration queued_for = {});
    /// Nothing, while another thread is writing this lane's frame.
    std::optional<LocalTime> next_due();

    BackupPlayout& backup_;
    std::function<bool(const Cue&)> output_;
    /// One is in use while the other is filled.
    std::array<List, 2> lists_;
    std::atomic<Progress> progress_;
    /// How many of this list's cues play() has returned.
    size_t collected_ = 0;
  };

  explicit BackupPlayout(bool realtime);
  ~BackupPlayout();
  BackupPlayout(const BackupPlayout&) = delete;
  BackupPlayout& operator=(const BackupPlayout&) = delete;

  /// Keeps the calling thread, and those that it starts, off the backup thread's processor.
  void keep_apart() const;
  /// Outputs what is due in every lane. The edge's own thread calls this before its other work.
  void output_due();
  /// It outputs nothing after this.
  void dismiss();

 private:
  void work(const std::stop_token& stop, bool realtime);
  void help(const std::stop_token& stop, bool realtime);
  /// Outputs the cues that have been due for `grace`, oldest first. Returns when to look again.
  LocalTime output_overdue(Duration grace);
  void wake_spare();

  int processor_;
  /// Guards `lanes_`. The edge's own thread takes it only as a feed or an output comes or goes.
  std::shared_mutex mutex_;
  std::vector<Lane*> lanes_;

  sem_t spare_wanted_{};
  std::vector<std::jthread> spares_;
  std::jthread thread_;
};

}  // namespace lockstep
