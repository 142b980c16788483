#pragma once

// A thread that serves the clients of one listening socket. Past the limit on connections, or when
// it has no time for more, it answers new clients with a 503, so that those it has keep their
// service.

#include <thread>
#include <unordered_map>

#include "os/http/connection.h"
#include "os/http/load_gauge.h"
#include "os/net/doorbell.h"

namespace lockstep {

/// Makes the calling thread give way to playout by `niceness`, and leaves signals to other threads.
void become_background_thread(const char* name, int niceness);

/// Raises the process's limit on open files as far as it goes, and returns it.
size_t raise_open_file_limit();

/// How many clients the loops of one server may have between them.
struct ConnectionLimit {
  size_t most = 0;
  std::atomic<size_t> open = 0;
};

class HttpLoop {
 public:
  HttpLoop(FileDescriptor listener, HttpService& service, ConnectionLimit& limit,
           const HttpTimeouts& timeouts = {});
  ~HttpLoop();
  HttpLoop(const HttpLoop&) = delete;
  HttpLoop& operator=(const HttpLoop&) = delete;

  /// From any thread: has the loop call HttpService::handle_wake().
  void wake();

  [[nodiscard]] const HttpTallies& tallies() const { return context_.tallies; }
  [[nodiscard]] Address address() const;

 private:
  void run();
  void watch(int descriptor, std::uint32_t events);
  void accept_clients();
  void tick();
  void forget_closed();

  FileDescriptor listener_;
  FileDescriptor epoll_;
  Doorbell wake_;
  ConnectionLimit& limit_;
  HttpContext context_;
  std::unordered_map<int, std::shared_ptr<HttpConnection>> connections_;
  LocalTime next_tick_{};
  LocalTime next_sweep_{};
  LoadGauge load_;
  size_t refused_this_tick_ = 0;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace lockstep
