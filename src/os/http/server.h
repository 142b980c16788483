#pragma once

#include <functional>
#include <memory>

#include "os/http/message.h"

namespace lockstep {

/// A small HTTP/1.1 server on a thread of its own, which gives way to playout. It keeps the 256
/// connections that spoke last, takes requests of 16 KiB, and drops clients that are idle, slow or
/// stuck.
class HttpServer {
 public:
  /// Runs on the server's thread, one call at a time. An exception becomes a 500.
  using Handler = std::function<HttpResponse(const HttpRequest&)>;

  /// Port 0 picks a free one. Throws std::system_error if it cannot listen.
  HttpServer(const Address& listen, Handler handler);
  /// Waits for a running handler.
  ~HttpServer();
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

  [[nodiscard]] Address address() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
