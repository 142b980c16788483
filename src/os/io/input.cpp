#include "os/io/input.h"

#include <algorithm>
#include <list>
#include <utility>

#include "core/base/frame.h"
#include "core/input/legs.h"
#include "os/io/own_name.h"
#include "os/io/readers.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr size_t kMostQueuedBytes = 4 * kMaxFrameBytes;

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
  explicit State(EventSink& events) : events_(events) {}
  ~State() {
    for (Leg& leg : open_) leg.worker.request_stop();
  }
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  void set(const std::vector<StreamUrl>& urls) {
    if (urls == urls_) return;
    const std::vector<StreamUrl> former = std::exchange(urls_, urls);
    std::vector<std::string> names(urls.size());
    keep_or_close(names);
    for (size_t index = 0; index < urls.size(); ++index) {
      if (!names[index].empty()) continue;
      names[index] = io::own_name(urls[index].name, names);
      open(index, names[index]);
    }
    const std::unique_ptr<io::Legs> before =
        std::exchange(legs_, std::make_unique<io::Legs>(names, events_));
    if (before) tell_of_change(former, *before);
  }

  [[nodiscard]] int fd() const { return doorbell_.fd(); }

  void drain(InputSink& sink) {
    open_.remove_if([](const Leg& leg) { return !leg.index && leg.worker.finished(); });
    for (Leg& leg : open_) leg.worker.start_if_refused();
    {
      const std::lock_guard lock(mutex_);
      if (!queue_.empty()) doorbell_.clear();
      draining_.swap(queue_);
      queued_bytes_ = 0;
    }
    // Read only now, since the sink takes no chunk to have arrived after it.
    const LocalTime now = local_now();
    if (!legs_) return;
    for (auto& [leg, chunk] : draining_) legs_->add(now, leg, std::move(chunk));
    draining_.clear();
    legs_->advance(now, sink);
  }

 private:
  struct Leg {
    Leg(StreamUrl its_url, size_t its_index, const std::string& its_name, EventSink& events)
        : url(std::move(its_url)),
          name(its_name),
          index(its_index),
          worker(io::Worker::Kind::kInput, its_name, events) {}

    StreamUrl url;
    std::string name;
    // These two need the lock.
    /// Its place in the list, until it is closed.
    std::optional<size_t> index;
    /// How its next chunk joins the last one that the queue kept.
    io::Join dropped = io::Join::kFollows;
    io::Worker worker;
  };

  /// The new list may bring the stream sooner, and what it leaps over must count as lost.
  void tell_of_change(const std::vector<StreamUrl>& former, const io::Legs& before) {
    const auto stays = [this](const StreamUrl& url) { return std::ranges::count(urls_, url) > 0; };
    for (size_t index = 0; index < urls_.size(); ++index) {
      const StreamUrl& url = urls_[index];
      if (std::ranges::count(former, url) > 0) continue;
      if (std::ranges::all_of(former, stays)) legs_->note_added(index, before);
      for (const StreamUrl& old : former) {
        if (!stays(old) && old.may_collide(url))
          legs_->note_shorter_buffer(old.latency - url.latency);
      }
    }
  }

  /// Fills in the names of the legs that stay.
  void keep_or_close(std::vector<std::string>& names) {
    const std::lock_guard lock(mutex_);
    doorbell_.clear();
    queue_.clear();
    queued_bytes_ = 0;
    for (Leg& leg : open_) {
      const size_t index = std::ranges::find(urls_, leg.url) - urls_.begin();
      if (leg.index && index < urls_.size() && names[index].empty()) {
        names[index] = leg.name;
        leg.index = index;
        leg.dropped = io::Join::kNewSender;
      } else {
        leg.index.reset();
        leg.worker.request_stop();
      }
    }
  }

  void open(size_t index, const std::string& name) {
    const StreamUrl& url = urls_[index];
    std::vector<io::Worker::Running> in_the_way;
    for (const Leg& old : open_) {
      if (!old.index && old.url.may_collide(url)) in_the_way.push_back(old.worker.running());
    }
    Leg& leg = open_.emplace_back(url, index, name, events_);
    if (!url.caution.empty()) leg.worker.warn(url.caution);
    const io::ChunkHandler deliver = [this, &leg](io::Chunk chunk) { push(leg, std::move(chunk)); };
    leg.worker.start([&leg, deliver] { read(leg.url, leg.worker, deliver); },
                     std::move(in_the_way));
  }

  void push(Leg& leg, io::Chunk chunk) {
    const size_t cost = chunk.bytes.size() + sizeof chunk;
    const std::lock_guard lock(mutex_);
    if (!leg.index) return;
    io::Join& dropped = leg.dropped;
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
    queue_.emplace_back(*leg.index, std::move(chunk));
  }

  EventSink& events_;
  std::vector<StreamUrl> urls_;
  std::unique_ptr<io::Legs> legs_;
  Doorbell doorbell_;
  InheritingMutex mutex_;
  std::vector<std::pair<size_t, io::Chunk>> queue_;
  size_t queued_bytes_ = 0;
  std::vector<std::pair<size_t, io::Chunk>> draining_;
  /// With those that are still closing. Last, so that their threads end before the rest goes.
  std::list<Leg> open_;
};

Input::Input(const std::vector<StreamUrl>& legs, EventSink& events)
    : state_(std::make_unique<State>(events)) {
  set(legs);
}
Input::~Input() = default;

void Input::set(const std::vector<StreamUrl>& legs) { state_->set(legs); }

int Input::fd() const { return state_->fd(); }
void Input::drain(InputSink& sink) { state_->drain(sink); }

}  // namespace lockstep
