#include "os/io/input.h"

#include <vector>

#include "core/base/frame.h"
#include "os/io/readers.h"

namespace lockstep {
namespace {

constexpr size_t kMostQueuedBytes = 4 * kMaxFrameBytes;

}  // namespace

class Input::State {
 public:
  State(StreamUrl url, EventSink& events)
      : url_(std::move(url)), worker_(io::Worker::Kind::kInput, url_.name, events) {
    worker_.start([this] { read(); });
  }

  [[nodiscard]] int fd() const { return doorbell_.fd(); }

  void drain(LocalTime now, InputSink& sink) {
    {
      const std::lock_guard lock(mutex_);
      if (queue_.empty()) return;
      doorbell_.clear();
      draining_.swap(queue_);
      queued_bytes_ = 0;
    }
    for (const io::Chunk& chunk : draining_) {
      if (chunk.restart) {
        sink.handle_restart(now,
                            {.under_way = chunk.under_way, .may_hide_loss = chunk.may_hide_loss});
      }
      if (chunk.after_loss) sink.handle_loss(now);
      sink.handle_bytes(now, chunk.arrived, chunk.bytes, chunk.doubt);
    }
    draining_.clear();
  }

 private:
  [[nodiscard]] bool is_local() const {
    return url_.transport == Transport::kFile || url_.transport == Transport::kStandardStream;
  }

  void read() {
    const io::ChunkHandler deliver = [this](io::Chunk chunk) { push(std::move(chunk)); };
    if (is_local()) {
      read_file(url_, worker_, deliver);
    } else if (url_.transport == Transport::kSrt) {
      read_srt(url_, worker_, deliver);
    } else {
      read_udp(url_, worker_, deliver);
    }
  }

  void push(io::Chunk chunk) {
    const size_t cost = chunk.bytes.size() + sizeof chunk;
    const std::lock_guard lock(mutex_);
    if (queued_bytes_ + cost > kMostQueuedBytes) {
      overflowed_ = true;
      dropped_restart_ |= chunk.restart;
      return;
    }
    chunk.after_loss |= std::exchange(overflowed_, false);
    if (std::exchange(dropped_restart_, false)) chunk.restart = chunk.under_way = true;
    if (queue_.empty()) doorbell_.ring();
    queued_bytes_ += cost;
    queue_.push_back(std::move(chunk));
  }

  StreamUrl url_;
  Doorbell doorbell_;
  std::mutex mutex_;
  std::vector<io::Chunk> queue_;
  size_t queued_bytes_ = 0;
  bool overflowed_ = false;
  bool dropped_restart_ = false;
  std::vector<io::Chunk> draining_;
  /// Last, so that its thread ends before the rest goes.
  io::Worker worker_;
};

Input::Input(const StreamUrl& url, EventSink& events)
    : state_(std::make_unique<State>(url, events)) {}
Input::~Input() = default;

int Input::fd() const { return state_->fd(); }
void Input::drain(LocalTime now, InputSink& sink) { state_->drain(now, sink); }

}  // namespace lockstep
