#pragma once

// One output: a bounded queue of frames, and the thread that opens the output and empties it.
//
// What a delay costs depends on how the output is timed. A decoder on UDP or RTP shows a frame when
// it comes, so one that is late is skipped. An SRT or RIST receiver shows it by its stamp, and a
// recording keeps it, so those take a frame for as long as it is still of use.

#include <deque>
#include <optional>

#include "os/io/outputs.h"
#include "os/io/writer.h"

namespace lockstep::io {

class Output {
 public:
  Output(StreamUrl url, EventSink& events);

  [[nodiscard]] const StreamUrl& url() const { return url_; }
  /// Takes the frame if it is released at this output's shift. Never blocks.
  void write(const Release& release);
  /// Sends what is queued, if that can be done in a moment, and then ends the thread.
  void close() { worker_.request_stop(); }
  [[nodiscard]] bool closed() const { return worker_.finished(); }
  [[nodiscard]] OutputStatus status() const;
  OutputDeliveries take_deliveries();

 private:
  struct Queued {
    FramePtr frame;
    LocalTime due{};
    /// How much of it has gone.
    size_t sent = 0;
  };

  /// Those dropped since the log last named any.
  struct Skipped {
    FrameNumber first = 0;
    FrameNumber last = 0;
    std::uint64_t frames = 0;
  };

  // These need the lock. The first two return whether the worker has something to do.
  bool take(const Release& release);
  bool check_was_taken_early(const Release& at_deadline);
  size_t send_directly(const Piece& piece);
  void drop_stale(LocalTime now);
  void count_dropped(const Frame& frame);
  void count_sent(const Frame& frame);

  // These run on the worker.
  void run();
  std::unique_ptr<OutputWriter> open();
  void serve(OutputWriter& writer);
  std::optional<Queued> take_next(OutputWriter& writer);
  void tend(OutputWriter& writer);
  void report_skipped(const Skipped& skipped);
  /// Returns false if it found no room to begin in time.
  bool send_frame(OutputWriter& writer, const Queued& queued);
  void wait_for_room(const OutputWriter& writer);
  [[nodiscard]] bool frame_waiting() const;

  StreamUrl url_;
  EventSink& events_;
  // The worker's own.
  LocalTime blocked_since_ = kNever;
  LocalTime next_tending_ = kLongAgo;

  mutable std::mutex mutex_;
  /// A frame that could not start within this of its time is dropped. Only the worker changes it.
  Duration patience_;
  std::deque<Queued> queue_;
  size_t queued_bytes_ = 0;
  /// Lent by the worker while it has nothing to send.
  OutputWriter* idle_writer_ = nullptr;
  OutputStatus counts_;
  std::vector<FrameFate> deliveries_;
  Skipped skipped_;
  /// For an output that is shifted earlier: the frames that it has had, until their deadlines.
  std::deque<FrameNumber> taken_early_;
  /// The first deadline that it saw pass. It cannot have had what was to leave before that.
  std::optional<LocalTime> first_deadline_;

  /// Last, so that its thread ends before the rest goes.
  Worker worker_;
};

}  // namespace lockstep::io
