#pragma once

// HTTP/1.1 over TLS, by Beast and OpenSSL, for handlers that may block for seconds. A request is
// judged by its head, so a stranger gets no thread and can have no body read.

#include <filesystem>
#include <functional>
#include <memory>
#include <variant>

#include "os/http/message.h"

namespace lockstep {

class HttpsHandler {
 public:
  /// Each has threads of its own, so a job waits only behind those of its lane.
  enum class Lane : std::uint8_t { kMain, kQuick, kSlow };

  struct Job {
    size_t longest_body = 0;
    /// Runs on a thread of its lane, and must not throw.
    std::function<HttpResponse(const HttpRequest&)> answer;
    Lane lane = Lane::kMain;
  };

  virtual ~HttpsHandler() = default;
  /// Called on the server's one thread, with no body yet.
  virtual std::variant<HttpResponse, Job> receive(const HttpRequest& head) = 0;
  /// For a request that cannot be read.
  virtual HttpResponse refusal(int status, const std::string& why) = 0;
};

/// It keeps 512 connections, and drops clients that are idle, slow or stuck.
class HttpsServer {
 public:
  /// The files are PEM. Throws std::runtime_error if it cannot use them, or cannot listen.
  HttpsServer(const Address& listen, const std::filesystem::path& certificate,
              const std::filesystem::path& private_key, HttpsHandler& handler);
  ~HttpsServer();
  HttpsServer(const HttpsServer&) = delete;
  HttpsServer& operator=(const HttpsServer&) = delete;

  /// Until SIGTERM or SIGINT, after which it finishes the jobs that it has begun.
  void run();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
