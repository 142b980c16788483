#pragma once

// A pipe may bring a live encoder, or a file as fast as it can be read. What gets far ahead of its
// own time stamps waits here, and is held to their pace.
//
// A live writer gets ahead too if it opens with a backlog, as ffmpeg does with what it has probed.
// Only reading on tells the two apart: a live one then keeps to the clock by itself. What still
// waits of its stream is overdue, and is dropped, or all that follows would be as late.

#include <deque>
#include <optional>
#include <utility>

#include "core/input/chunk.h"
#include "core/ts/aligner.h"
#include "core/ts/replay_schedule.h"

namespace lockstep::io {

class PipeQueue {
 public:
  /// Takes what one read has brought, however much of the stream's time that spans.
  void add_read(const Chunk& read);
  /// By the end of `chunk`, the stream's stamps have run for `stream_time`.
  void add(Chunk chunk, Duration stream_time);
  /// Delivers what is due.
  void advance(LocalTime now, const ChunkHandler& deliver);
  [[nodiscard]] LocalTime next_wake() const;

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] bool has_room() const;
  /// How much of the stream has been dropped since the last call.
  Duration take_dropped() { return std::exchange(dropped_, {}); }

 private:
  /// When what follows `stream_time` may go.
  [[nodiscard]] LocalTime due_after(Duration stream_time) const;
  bool has_kept_time(LocalTime now);

  struct Mark {
    LocalTime at{};
    Duration stream_time{};
  };

  Duration read_time_{};
  ts::ReplaySchedule schedule_{[this](Duration at, ByteView /*packets*/) { read_time_ = at; }};
  ts::Aligner aligner_{[this](ByteView packets) { schedule_.add_all(packets); },
                       [](ByteView /*junk*/) {}};
  std::optional<LocalTime> start_;
  Duration stream_time_{};
  /// Each bears the time at which it is due.
  std::deque<Chunk> waiting_;
  size_t waiting_bytes_ = 0;
  Duration dropped_{};
  /// Since when the writer has kept time, and the last look at that.
  Mark steady_since_;
  Mark last_look_;
};

}  // namespace lockstep::io
