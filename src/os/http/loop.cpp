#include "os/http/loop.h"

#include <sys/epoll.h>
#include <sys/resource.h>

#include <array>
#include <csignal>

#include "os/net/os_clock.h"
#include "os/net/socket_address.h"

namespace lockstep {
namespace {

constexpr auto kTick = 100ms;
constexpr Duration kSweep = 1s;
/// Refusing costs time too. Further clients wait their turn in the kernel's queue, for free.
constexpr size_t kRefusalsInTick = 100;
/// So that a flood cannot keep the loop from those that it has.
constexpr int kAcceptsInTurn = 64;
constexpr int kLoopNiceness = 5;

}  // namespace

void become_background_thread(const char* name, int niceness) {
  pthread_setname_np(pthread_self(), name);
  // A new thread inherits any real-time priority, and a batch thread preempts none on waking.
  const sched_param none{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &none);
  setpriority(PRIO_PROCESS, 0, std::max(getpriority(PRIO_PROCESS, 0), 0) + niceness);
  // This includes SIGPIPE, which splice has no flag to suppress.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

size_t raise_open_file_limit() {
  rlimit files{};
  checked(getrlimit(RLIMIT_NOFILE, &files), "getrlimit");
  files.rlim_cur = files.rlim_max;
  checked(setrlimit(RLIMIT_NOFILE, &files), "cannot raise the limit on open files");
  return files.rlim_max;
}

HttpLoop::HttpLoop(FileDescriptor listener, HttpService& service, ConnectionLimit& limit,
                   const HttpTimeouts& timeouts)
    : listener_(std::move(listener)),
      epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      context_{.service = service,
               .timeouts = timeouts,
               .limit = limit,
               .load = LoadGauge(local_now())} {
  watch(listener_.get(), EPOLLIN);
  watch(wake_.fd(), EPOLLIN);
  thread_ = std::thread([this] { run(); });
}

HttpLoop::~HttpLoop() {
  stopping_ = true;
  wake();
  thread_.join();
}

// Each write is an edge for epoll, so the count need never be read.
void HttpLoop::wake() { wake_.ring(); }

Address HttpLoop::address() const { return local_address(listener_.get()); }

void HttpLoop::run() {
  become_background_thread("http", kLoopNiceness);
  std::array<epoll_event, 256> events{};
  while (!stopping_) {
    const LocalTime before = local_now();
    const int count =
        epoll_wait(epoll_.get(), events.data(), events.size(), has_callers_ ? 0 : kTick.count());
    context_.now = local_now();
    // A full batch of events was there already, so fetching it was work.
    if (count < std::ssize(events)) context_.load.add_idle(context_.now - before);
    context_.load.update(context_.now, context_.seated);

    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      if (event.data.fd == listener_.get()) {
        has_callers_ = true;
      } else if (event.data.fd == wake_.fd()) {
        context_.service.handle_wake(context_.now);
      } else if (const auto found = connections_.find(event.data.fd); found != connections_.end()) {
        found->second->handle_events(event.events);
      }
    }
    if (context_.now >= next_tick_) tick();
    forget_closed();
    if (has_callers_) accept_clients();
  }
  for (const auto& [descriptor, connection] : connections_) connection->release();
}

void HttpLoop::watch(int descriptor, std::uint32_t events) {
  epoll_event event{.events = events | EPOLLET, .data = {.fd = descriptor}};
  // If the kernel has no room to watch a client, the client times out.
  epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event);
}

// No events are in hand here, so sockets can be closed at once.
void HttpLoop::accept_clients() {
  // This turn may have been long, and that is when newcomers must be judged by it.
  context_.now = local_now();
  context_.load.update(context_.now, context_.seated);
  for (int accepted = 0; accepted < kAcceptsInTurn; ++accepted) {
    has_callers_ = context_.tallies.refused.get() < refused_before_tick_ + kRefusalsInTick;
    if (!has_callers_) return;
    SocketAddress peer;
    socklen_t size = sizeof(sockaddr_in6);
    FileDescriptor socket(
        accept4(listener_.get(), peer.get(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      // Linux says this also when nobody is waiting, so the last descriptor stays free.
      has_callers_ = (errno == EMFILE || errno == ENFILE) && make_room();
      return;
    }
    ++context_.limit.open;
    if (is_crowded()) make_room();
    const int descriptor = socket.get();
    watch(descriptor, EPOLLIN | EPOLLOUT | EPOLLRDHUP);
    auto& connection = connections_[descriptor] =
        std::make_shared<HttpConnection>(context_, std::move(socket), peer.address());
    // A request that is there already is answered before later arrivals can push it out.
    connection->handle_events(EPOLLIN);
    forget_closed();
  }
}

bool HttpLoop::make_room() {
  if (context_.lobby.empty()) return false;
  context_.lobby.front()->abort();
  forget_closed();
  return true;
}

bool HttpLoop::is_crowded() const {
  const ConnectionLimit& limit = context_.limit;
  return limit.open > limit.seats + limit.standing;
}

void HttpLoop::tick() {
  next_tick_ = context_.now + kTick;
  refused_before_tick_ = context_.tallies.refused.get();
  has_callers_ = true;
  if (context_.now >= next_sweep_) {
    next_sweep_ = context_.now + kSweep;
    for (const auto& [descriptor, connection] : connections_) connection->enforce_timeouts();
  }
  // Another loop may have had nobody to close.
  while (is_crowded() && make_room()) {
  }
  context_.service.handle_wake(context_.now);
}

// Sockets stay open until here, so that none is reused while events for it are still in hand.
void HttpLoop::forget_closed() {
  for (const int descriptor : context_.closed) {
    connections_.extract(descriptor).mapped()->release();
    --context_.limit.open;
  }
  context_.closed.clear();
}

}  // namespace lockstep
