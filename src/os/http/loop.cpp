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
/// So many clients over the limit are told why; any more are just closed.
constexpr size_t kPoliteRefusals = 256;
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
      limit_(limit),
      context_{.service = service, .timeouts = timeouts},
      load_(local_now()) {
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
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(), kTick.count());
    context_.now = local_now();
    // A full batch of events was there already, so fetching it was work.
    if (count < std::ssize(events)) load_.add_idle(context_.now - before);
    load_.update(context_.now, connections_.size());

    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      if (event.data.fd == listener_.get()) {
        accept_clients();
      } else if (event.data.fd == wake_.fd()) {
        context_.service.handle_wake(context_.now);
      } else if (const auto found = connections_.find(event.data.fd); found != connections_.end()) {
        found->second->handle_events(event.events);
      }
    }
    if (context_.now >= next_tick_) tick();
    forget_closed();
  }
  for (const auto& [descriptor, connection] : connections_) connection->release();
}

void HttpLoop::watch(int descriptor, std::uint32_t events) {
  epoll_event event{.events = events | EPOLLET, .data = {.fd = descriptor}};
  // If the kernel has no room to watch a client, the client times out.
  epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event);
}

void HttpLoop::accept_clients() {
  // Bounded, so that a flood cannot keep the loop here; tick() takes up the rest.
  for (int accepted = 0; accepted < 1024 && refused_this_tick_ < kRefusalsInTick; ++accepted) {
    SocketAddress peer;
    socklen_t size = sizeof(sockaddr_in6);
    FileDescriptor socket(
        accept4(listener_.get(), peer.get(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) return;

    const size_t others = limit_.open;
    const bool admitted = others < limit_.most && load_.has_room_beside(connections_.size());
    if (!admitted) {
      ++refused_this_tick_;
      context_.tallies.refused.add();
    }
    if (others >= limit_.most + kPoliteRefusals) continue;
    ++limit_.open;
    const int descriptor = socket.get();
    watch(descriptor, EPOLLIN | EPOLLOUT | EPOLLRDHUP);
    connections_[descriptor] =
        std::make_shared<HttpConnection>(context_, std::move(socket), peer.address(), admitted);
  }
}

void HttpLoop::tick() {
  next_tick_ = context_.now + kTick;
  refused_this_tick_ = 0;
  if (context_.now >= next_sweep_) {
    next_sweep_ = context_.now + kSweep;
    for (const auto& [descriptor, connection] : connections_) connection->enforce_timeouts();
  }
  accept_clients();
  context_.service.handle_wake(context_.now);
}

// Sockets stay open until here, so that none is reused while events for it are still in hand.
void HttpLoop::forget_closed() {
  for (const int descriptor : context_.closed) {
    connections_.extract(descriptor).mapped()->release();
    --limit_.open;
  }
  context_.closed.clear();
}

}  // namespace lockstep
