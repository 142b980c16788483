#pragma once

// A thread that serves the clients of one listening socket. Past the limit on seats, or when
// it has no time for more, it answers new clients with a 503, so that those it has keep their
// service.

#include <thread>
#include <unordered_map>

#include "os/http/connection.h"
#include "os/net/doorbell.h"

namespace lockstep {

/// Makes the calling thread give way to playout by `niceness`, and leaves signals to other threads.
void become_background_thread(const char* name, int niceness);

/// Raises the process's limit on open files as far as it goes, and returns it.
size_t raise_open_file_limit();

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
  /// Closes the connection that has stood idle longest, if there is one.
  bool make_room();
  [[nodiscard]] bool is_crowded() const;
  void tick();
  void forget_closed();

  FileDescriptor listener_;
  FileDescriptor epoll_;
  Doorbell wake_;
  HttpContext context_;
  std::unordered_map<int, std::shared_ptr<HttpConnection>> connections_;
  LocalTime next_tick_{};
  LocalTime next_sweep_{};
  bool has_callers_ = false;
  std::uint64_t refused_before_tick_ = 0;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace lockstep
