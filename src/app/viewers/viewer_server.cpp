#include "app/viewers/viewer_server.h"

#include <sys/eventfd.h>

#include <boost/lockfree/spsc_queue.hpp>
#include <functional>
#include <list>

#include "app/viewers/programme.h"
#include "app/viewers/viewer_service.h"
#include "core/selection/selector.h"
#include "os/http/listener.h"
#include "os/http/loop.h"
#include "os/net/inheriting_mutex.h"
#include "os/net/scheduling.h"

namespace lockstep {
namespace {

constexpr size_t kQueuedFrames = 512;
/// Left for the rest of the program.
constexpr size_t kReservedFiles = 1024;
/// Tokens end on whole seconds, and each change wakes the serving threads.
constexpr Duration kSameDate = 250ms;

/// One core is left to playout.
unsigned default_threads() { return std::max<unsigned>(usable_cores() - 1, 1); }

ConnectionLimit limit_for(size_t max_connections) {
  const size_t files = raise_open_file_limit();
  const size_t room = files - std::min(kReservedFiles, files / 2);
  const size_t standing = std::min<size_t>(1024, room / 8);
  return {.seats = std::min(max_connections, room - standing), .standing = standing};
}

class Worker {
 public:
  Worker(FileDescriptor listener, const SharedLineup& lineup, ConnectionLimit& limit)
      : service(lineup), loop(std::move(listener), service, limit) {}

  ViewerService service;
  HttpLoop loop;
};

}  // namespace

/// A feed's frames on their way from playout to the serving threads.
struct QueuedFeed {
  explicit QueuedFeed(const std::string& name) : served(std::make_shared<ServedFeed>(name)) {}

  /// Null ends the feed.
  boost::lockfree::spsc_queue<FramePtr> queue{kQueuedFrames};
  Cataloguer cataloguer;
  std::shared_ptr<ServedFeed> served;
  std::atomic<std::uint64_t> frames_dropped = 0;
  std::atomic<LocalTime> has_playlist_until = kLongAgo;
  /// Since the last frame its source has been silent, though the edge was not cut off.
  std::atomic<bool> has_paused_everywhere = false;
  /// The publisher's, which is also the only one to change `lacks`.
  Selector selector;
  InheritingMutex lacks_mutex;
  std::string lacks;

  void prepare_frames() {
    queue.consume_all([this](const FramePtr& frame) {
      try {
        served->post(frame ? cataloguer.add(*frame) : cataloguer.finish());
      } catch (const std::bad_alloc&) {
        // Viewers lose this frame, and playout goes on.
        ++frames_dropped;
      }
    });
    has_playlist_until = cataloguer.serves_playlist_until();
  }
};

class ViewerServer::State {
 public:
  State(const ViewerSettings& settings, EventSink* events)
      : selection_(settings.selection),
        events_(events),
        limit_(limit_for(settings.max_connections)),
        programmes_(events) {
    set_access(settings.access);
    const unsigned threads = settings.threads > 0 ? settings.threads : default_threads();
    for (FileDescriptor& listener : listen_tcp(settings.listen, threads)) {
      workers_.emplace_back(std::move(listener), lineup_, limit_);
    }
    preparer_ = std::thread([this] { prepare_frames(); });
  }

  ~State() {
    stopping_ = true;
    wake_preparer();
    preparer_.join();
  }

  void set_default_feed(const std::string& name) {
    change_lineup([&](Lineup& lineup) { lineup.default_feed = name; });
  }

  void expect_feeds(const std::vector<std::string>& names) {
    change_lineup([&](Lineup& lineup) { lineup.expected_feeds = names; });
  }

  void note_date(LocalTime now, UtcTime date) {
    const Duration offset = date.time_since_epoch() - now.time_since_epoch();
    const std::optional<Duration> known = lineup_.get()->date_offset;
    if (!known || abs(offset - *known) > kSameDate)
      change_lineup([&](Lineup& lineup) { lineup.date_offset = offset; });
  }

  void add(const std::shared_ptr<QueuedFeed>& feed) {
    change_lineup([&](Lineup& lineup) {
      feed->served->earlier = std::exchange(lineup.feeds[feed->served->name], feed->served);
    });
    const std::scoped_lock lock(feeds_mutex_);
    feeds_.push_back(feed);
  }

  void remove(const std::shared_ptr<QueuedFeed>& feed) {
    feed->served->is_gone = true;
    change_lineup([&](Lineup& lineup) {
      std::erase_if(lineup.feeds, [&](const auto& entry) { return entry.second == feed->served; });
    });
    const std::scoped_lock lock(feeds_mutex_);
    std::erase(feeds_, feed);
  }

  /// Null if viewers are not to have it.
  FramePtr select(QueuedFeed& feed, const FramePtr& frame) const {
    if (selection_.is_whole_feed()) return frame;
    FramePtr selected = feed.selector.select(*frame, selection_, Selector::Rest::kLeftOut);
    const std::string& lacks = feed.selector.trouble();
    if (lacks == feed.lacks) return selected;
    if (events_ != nullptr)
      events_->report(selection_event("viewers of " + feed.served->name, lacks));
    const std::scoped_lock lock(feed.lacks_mutex);
    feed.lacks = lacks;
    return selected;
  }

  void wake_preparer() { eventfd_write(queued_.get(), 1); }

  void set_access(const ViewerAccess& access) {
    if (const std::string problem = access.problem(); !problem.empty()) {
      throw std::runtime_error("viewers: " + problem);
    }
    change_lineup([&](Lineup& lineup) { lineup.access = access; });
  }

  [[nodiscard]] ViewerCounters counters() const {
    ViewerCounters counters{.connections = limit_.open};
    for (const Worker& worker : workers_) {
      const HttpTallies& http = worker.loop.tallies();
      counters.unauthorized += worker.service.unauthorized().get();
      counters.requests += http.requests.get();
      counters.bytes_sent += http.bytes_sent.get();
      counters.refused += http.refused.get();
      counters.shed += http.shed.get();
    }
    return counters;
  }

  [[nodiscard]] Address address() const { return workers_.front().loop.address(); }

 private:
  void change_lineup(const std::function<void(Lineup&)>& edit) {
    lineup_.change(edit);
    wake_workers();
  }

  [[nodiscard]] std::vector<std::shared_ptr<QueuedFeed>> feeds() const {
    const std::scoped_lock lock(feeds_mutex_);
    return feeds_;
  }

  void wake_workers() {
    for (Worker& worker : workers_) worker.loop.wake();
  }

  void prepare_frames() {
    become_background_thread("viewer-frames", 0);
    for (eventfd_t count = 0; !stopping_; eventfd_read(queued_.get(), &count)) {
      for (const auto& feed : feeds()) feed->prepare_frames();
      programmes_.review(lineup_, local_now());
      wake_workers();
    }
  }

  TrackSelection selection_;
  EventSink* events_;
  ConnectionLimit limit_;
  SharedLineup lineup_;
  ProgrammeWatch programmes_;
  std::list<Worker> workers_;
  mutable std::mutex feeds_mutex_;
  std::vector<std::shared_ptr<QueuedFeed>> feeds_;
  FileDescriptor queued_{checked(eventfd(0, EFD_CLOEXEC), "eventfd")};
  std::atomic<bool> stopping_ = false;
  std::thread preparer_;
};

ViewerServer::ViewerServer(const ViewerSettings& settings, EventSink* events)
    : state_(std::make_unique<State>(settings, events)) {}

ViewerServer::~ViewerServer() = default;

void ViewerServer::set_access(const ViewerAccess& access) { state_->set_access(access); }

void ViewerServer::set_default_feed(const std::string& name) { state_->set_default_feed(name); }

void ViewerServer::expect_feeds(const std::vector<std::string>& names) {
  state_->expect_feeds(names);
}

void ViewerServer::note_date(LocalTime now, UtcTime date) { state_->note_date(now, date); }

ViewerCounters ViewerServer::counters() const { return state_->counters(); }

Address ViewerServer::address() const { return state_->address(); }

ViewerFeed::ViewerFeed(ViewerServer& server, const std::string& name)
    : server_(*server.state_), feed_(std::make_shared<QueuedFeed>(name)) {
  server_.add(feed_);
}

ViewerFeed::~ViewerFeed() { server_.remove(feed_); }

bool ViewerFeed::publish(const FramePtr& frame, LocalTime due) {
  feed_->served->is_cut_off = false;
  feed_->served->time.note(*frame, due);
  FramePtr queued = server_.select(*feed_, frame);
  if (!queued) return false;
  if (feed_->has_paused_everywhere.exchange(false)) {
    // What a source made while it was cut off reached no edge, so none has a better playlist.
    auto copy = std::make_shared<Frame>(*queued);
    copy->traits.lost_before = UINT16_MAX;
    queued = std::move(copy);
  }
  if (!feed_->queue.push(queued)) ++feed_->frames_dropped;
  server_.wake_preparer();
  return true;
}

void ViewerFeed::finish() {
  // What this edge has is not the end, which another may have.
  if (feed_->served->is_cut_off) return;
  feed_->queue.push(nullptr);
  server_.wake_preparer();
}

void ViewerFeed::note_begun() { feed_->served->has_begun = true; }

void ViewerFeed::note_stall(Cause cause) {
  feed_->served->is_cut_off = is_local(cause);
  if (cause == Cause::kSourceSilent || cause == Cause::kCutOff)
    feed_->has_paused_everywhere = cause == Cause::kSourceSilent;
}

bool ViewerFeed::take_was_watched() {
  return feed_->served->was_asked.exchange(false) || feed_->served->viewers.get() > 0;
}

ViewerFeedStatus ViewerFeed::status() const {
  const std::scoped_lock lock(feed_->lacks_mutex);
  return {.viewers = feed_->served->viewers.get(),
          .streams = feed_->served->streams.get(),
          .frames_dropped = feed_->frames_dropped,
          .has_playlist = local_now() <= feed_->has_playlist_until.load(),
          .lacks = feed_->lacks};
}

}  // namespace lockstep
