#include "os/io/pipe_queue.h"

#include "core/ts/cutter.h"

namespace lockstep::io {
namespace {

constexpr Duration kMostLead = 2s;
/// A piece is let go all at once, and the next must follow before the framer takes it for a break.
constexpr size_t kPieceBytes = 7 * ts::kPacketBytes;
/// The longest backlog that a live writer may open with.
constexpr Duration kMostReadAhead = 30s;
constexpr size_t kMostWaitingBytes = size_t{128} << 20U;
constexpr Duration kLookEvery = 500ms;
constexpr Duration kSteadyFor = 3s;
/// How far a live writer's stamps may stray from the clock meanwhile.
constexpr Duration kMostStray = 200ms;

size_t count_frames(const std::deque<Chunk>& chunks) {
  ts::Cutter cutter(false);
  LocalTime due;
  size_t frames = 0;
  // They are frames only if the tables turn out to list no video.
  size_t timed_cuts = 0;
  ts::Aligner aligner(
      [&](ByteView packets) {
        ts::for_each_packet(packets, [&](const ts::Packet& packet) {
          const ts::Cutter::Verdict verdict = cutter.add(due, packet);
          if (verdict.starts_frame) ++(verdict.video ? frames : timed_cuts);
          if (cutter.lacks_video()) frames += timed_cuts;
          if (cutter.has_tables()) timed_cuts = 0;
        });
      },
      [](ByteView /*junk*/) {});
  for (const Chunk& chunk : chunks) {
    due = chunk.arrived;
    frames += chunk.skipped_frames;
    aligner.add(chunk.bytes);
  }
  return frames;
}

}  // namespace

LocalTime PipeQueue::due_after(Duration stream_time) const {
  // A little fast, so that a live encoder's clock can never run ahead of it.
  return start_.value_or(LocalTime{}) + stream_time - (stream_time / 2000) - kMostLead;
}

void PipeQueue::add_read(const Chunk& read) {
  for (size_t at = 0; at < read.bytes.size(); at += kPieceBytes) {
    const ByteView piece =
        ByteView(read.bytes).subspan(at, std::min(kPieceBytes, read.bytes.size() - at));
    aligner_.add(piece);
    add({.arrived = read.arrived,
         .doubt = read.doubt,
         .bytes{piece.begin(), piece.end()},
         .join = at == 0 ? read.join : Join::kFollows},
        read_time_);
  }
}

void PipeQueue::add(Chunk chunk, Duration stream_time) {
  const LocalTime now = chunk.arrived;
  start_ = start_.value_or(now);
  if (has_kept_time(now) && !waiting_.empty() && waiting_.back().arrived > now + kMostStray) {
    dropped_ += waiting_.back().arrived - now;
    // The stamps cannot tell how many, since what is dropped may be of several streams.
    chunk.skipped_frames = count_frames(waiting_);
    waiting_.clear();
    waiting_bytes_ = 0;
    *start_ -= due_after(stream_time_) + kMostLead - now;
    chunk.join = Join::kNewSender;
    chunk.under_way = true;
  }
  if (const LocalTime due = due_after(stream_time_); due > now) {
    chunk.arrived = due;
    chunk.doubt = {};
  }
  stream_time_ = stream_time;
  waiting_bytes_ += chunk.bytes.size();
  waiting_.push_back(std::move(chunk));
  // A writer that we hold up keeps time only because we do.
  if (!has_room()) steady_since_ = last_look_ = {now, stream_time_};
}

bool PipeQueue::has_kept_time(LocalTime now) {
  if (now < last_look_.at + kLookEvery) return false;
  const auto stray = [&](const Mark& mark) {
    return std::chrono::abs(stream_time_ - mark.stream_time - (now - mark.at));
  };
  const bool is_steady =
      now < last_look_.at + (2 * kLookEvery) && stray(steady_since_) < kMostStray;
  last_look_ = {now, stream_time_};
  if (!is_steady) steady_since_ = last_look_;
  return now >= steady_since_.at + kSteadyFor;
}

bool PipeQueue::has_room() const {
  return waiting_.empty() || (waiting_bytes_ < kMostWaitingBytes &&
                              waiting_.back().arrived < waiting_.front().arrived + kMostReadAhead);
}

void PipeQueue::advance(LocalTime now, const ChunkHandler& deliver) {
  for (; next_wake() <= now; waiting_.pop_front()) {
    waiting_bytes_ -= waiting_.front().bytes.size();
    deliver(std::move(waiting_.front()));
  }
}

LocalTime PipeQueue::next_wake() const {
  return waiting_.empty() ? kNever : waiting_.front().arrived;
}

}  // namespace lockstep::io
