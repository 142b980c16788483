#include "app/viewers/viewer_server.h"

#include <sys/eventfd.h>

#include <boost/lockfree/spsc_queue.hpp>
#include <list>

#include "app/viewers/viewer_service.h"
#include "os/http/listener.h"
#include "os/http/loop.h"
#include "os/net/scheduling.h"

namespace lockstep {
namespace {

constexpr size_t kQueuedFrames = 512;
/// Left for the rest of the program, and for clients being refused.
constexpr size_t kReservedFiles = 1024;

/// One core is left to playout.
unsigned default_threads() { return std::max<unsigned>(usable_cores() - 1, 1); }

size_t room_for_clients() {
  const size_t files = raise_open_file_limit();
  return files - std::min(kReservedFiles, files / 2);
}

class Worker {
 public:
  Worker(FileDescriptor listener, const Bulletin& bulletin, ConnectionLimit& limit)
      : service(bulletin), loop(std::move(listener), service, limit) {}

  ViewerService service;
  HttpLoop loop;
};

}  // namespace

// Frames go from playout through a queue without locks to one thread, which prepares the responses
// and posts them for the workers.
class ViewerServer::State {
 public:
  explicit State(const ViewerSettings& settings)
      : limit_{.most = std::min(settings.max_connections, room_for_clients())} {
    set_access(settings.access);
    const unsigned threads = settings.threads > 0 ? settings.threads : default_threads();
    for (FileDescriptor& listener : listen_tcp(settings.listen, threads)) {
      workers_.emplace_back(std::move(listener), bulletin_, limit_);
    }
    preparer_ = std::thread([this] { prepare_frames(); });
  }

  ~State() {
    stopping_ = true;
    wake_preparer();
    preparer_.join();
  }

  void publish(const FramePtr& frame) {
    if (!queue_.push(frame)) ++frames_dropped_;
    wake_preparer();
  }

  void set_access(const ViewerAccess& access) {
    if (const std::string problem = access.problem(); !problem.empty()) {
      throw std::runtime_error("viewers: " + problem);
    }
    bulletin_.post(access);
    wake_workers();
  }

  [[nodiscard]] ViewerCounters counters() const {
    ViewerCounters counters{.connections = limit_.open, .frames_dropped = frames_dropped_};
    for (const Worker& worker : workers_) {
      const HttpTallies& http = worker.loop.tallies();
      counters.streams += worker.service.tallies().streams.get();
      counters.unauthorized += worker.service.tallies().unauthorized.get();
      counters.requests += http.requests.get();
      counters.bytes_sent += http.bytes_sent.get();
      counters.refused += http.refused.get();
      counters.shed += http.shed.get();
    }
    return counters;
  }

  [[nodiscard]] Address address() const { return workers_.front().loop.address(); }

 private:
  void wake_preparer() { eventfd_write(queued_.get(), 1); }

  void wake_workers() {
    for (Worker& worker : workers_) worker.loop.wake();
  }

  void prepare_frames() {
    become_background_thread("viewer-frames", 0);
    Cataloguer cataloguer;
    for (eventfd_t count = 0; !stopping_; eventfd_read(queued_.get(), &count)) {
      queue_.consume_all([&](const FramePtr& frame) {
        try {
          bulletin_.post(cataloguer.add(*frame));
        } catch (const std::bad_alloc&) {
          // Viewers lose this frame, and playout goes on.
          ++frames_dropped_;
        }
      });
      wake_workers();
    }
  }

  ConnectionLimit limit_;
  Bulletin bulletin_;
  std::list<Worker> workers_;
  boost::lockfree::spsc_queue<FramePtr> queue_{kQueuedFrames};
  FileDescriptor queued_{checked(eventfd(0, EFD_CLOEXEC), "eventfd")};
  std::atomic<std::uint64_t> frames_dropped_ = 0;
  std::atomic<bool> stopping_ = false;
  std::thread preparer_;
};

ViewerServer::ViewerServer(const ViewerSettings& settings)
    : state_(std::make_unique<State>(settings)) {}

ViewerServer::~ViewerServer() = default;

void ViewerServer::publish(const FramePtr& frame) { state_->publish(frame); }

void ViewerServer::set_access(const ViewerAccess& access) { state_->set_access(access); }

ViewerCounters ViewerServer::counters() const { return state_->counters(); }

Address ViewerServer::address() const { return state_->address(); }

}  // namespace lockstep
