#include "os/io/input.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "core/base/frame.h"
#include "core/input/legs.h"
#include "os/io/own_name.h"
#include "os/io/readers.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr size_t kMostQueuedBytes = 4 * kMaxFrameBytes;

std::vector<std::string> names_of(const std::vector<StreamUrl>& urls) {
  std::vector<std::string> names;
  names.reserve(urls.size());
  for (const StreamUrl& url : urls) names.push_back(io::own_name(url.name, names));
  return names;
}

void read(const StreamUrl& url, io::Worker& worker, const io::ChunkHandler& deliver) {
  switch (url.transport) {
    case Transport::kUdp:
    case Transport::kRtp:
      return read_udp(url, worker, deliver);
    case Transport::kSrt:
      return read_srt(url, worker, deliver);
    case Transport::kRist:
      return read_rist(url, worker, deliver);
    case Transport::kStandardStream:
    case Transport::kFile:
      return read_file(url, worker, deliver);
  }
}

}  // namespace

class Input::State {
 public:
  State(const std::vector<StreamUrl>& urls, EventSink& events)
      : legs_(names_of(urls), events), dropped_(urls.size(), io::Join::kFollows) {
    const std::vector<std::string> names = names_of(urls);
    for (const StreamUrl& url : urls) {
      const size_t leg = workers_.size();
      io::Worker& worker = workers_.emplace_back(io::Worker::Kind::kInput, names[leg], events);
      if (!url.caution.empty()) worker.warn(url.caution);
      worker.start([this, url, leg, &worker] {
        read(url, worker, [this, leg](io::Chunk chunk) { push(leg, std::move(chunk)); });
      });
    }
  }

  [[nodiscard]] int fd() const { return doorbell_.fd(); }

  void drain(InputSink& sink) {
    for (io::Worker& worker : workers_) worker.start_if_refused();
    {
      const std::lock_guard lock(mutex_);
      if (!queue_.empty()) doorbell_.clear();
      draining_.swap(queue_);
      queued_bytes_ = 0;
    }
    // Read only now, since the sink takes no chunk to have arrived after it.
    const LocalTime now = local_now();
    for (auto& [leg, chunk] : draining_) legs_.add(now, leg, std::move(chunk));
    draining_.clear();
    legs_.advance(now, sink);
  }

 private:
  void push(size_t leg, io::Chunk chunk) {
    const size_t cost = chunk.bytes.size() + sizeof chunk;
    const std::lock_guard lock(mutex_);
    io::Join& dropped = dropped_[leg];
    if (queued_bytes_ + cost > kMostQueuedBytes) {
      const bool is_new = chunk.join == io::Join::kNewSender || dropped == io::Join::kNewSender;
      dropped = is_new ? io::Join::kNewSender : io::Join::kAfterLoss;
      return;
    }
    if (dropped != io::Join::kFollows && chunk.join != io::Join::kNewSender) {
      chunk.join = dropped;
      chunk.under_way = true;
    }
    dropped = io::Join::kFollows;
    if (queue_.empty()) doorbell_.ring();
    queued_bytes_ += cost;
    queue_.emplace_back(leg, std::move(chunk));
  }

  io::Legs legs_;
  Doorbell doorbell_;
  InheritingMutex mutex_;
  std::vector<std::pair<size_t, io::Chunk>> queue_;
  size_t queued_bytes_ = 0;
  /// For each leg, how its next chunk joins the last one that the queue had room for.
  std::vector<io::Join> dropped_;
  std::vector<std::pair<size_t, io::Chunk>> draining_;
  /// Last, so that their threads end before the rest goes.
  std::deque<io::Worker> workers_;
};

Input::Input(const std::vector<StreamUrl>& legs, EventSink& events)
    : state_(std::make_unique<State>(legs, events)) {}
Input::~Input() = default;

int Input::fd() const { return state_->fd(); }
void Input::drain(InputSink& sink) { state_->drain(sink); }

}  // namespace lockstep
