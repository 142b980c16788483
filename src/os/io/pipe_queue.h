#pragma once

// A pipe may bring a live encoder, or a file as fast as it can be read. What gets far ahead of its
// own time stamps waits here, and is held to their pace.
//
// A live writer gets ahead too if it opens with a backlog, as ffmpeg does with what it has probed.
// Only reading on tells the two apart: a live one then keeps to the clock by itself. What still
// waits of its stream is overdue, and is dropped, or all that follows would be as late.

#include <deque>
#include <optional>

#include "core/input/chunk.h"

namespace lockstep::io {

class PipeQueue {
 public:
  /// By the end of `chunk`, the stream's stamps have run for `stream_time`.
  void add(Chunk chunk, Duration stream_time);
  /// Delivers what is due.
  void advance(LocalTime now, const ChunkHandler& deliver);
  [[nodiscard]] LocalTime next_wake() const;

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] bool has_room() const;

 private:
  /// When what follows `stream_time` may go.
  [[nodiscard]] LocalTime due_after(Duration stream_time) const;
  bool has_kept_time(LocalTime now);

  struct Mark {
    LocalTime at{};
    Duration stream_time{};
  };

  std::optional<LocalTime> start_;
  Duration stream_time_{};
  /// Each bears the time at which it is due.
  std::deque<Chunk> waiting_;
  size_t waiting_bytes_ = 0;
  /// Since when the writer has kept time, and the last look at that.
  Mark steady_since_;
  Mark last_look_;
};

}  // namespace lockstep::io
