#include "os/http/server.h"

#include <fmt/format.h>

#include "os/http/listener.h"
#include "os/http/loop.h"

namespace lockstep {

namespace {

class HandlerService final : public HttpService {
 public:
  explicit HandlerService(HttpServer::Handler handler) : handler_(std::move(handler)) {}

  void handle_request(HttpConnection& connection, const HttpRequest& request) override {
    try {
      connection.reply(ReadyResponse::of(handler_(request)));
    } catch (const std::exception& error) {
      connection.reply_and_close({.status = 500, .body = fmt::format("{}\n", error.what())});
    }
  }

 private:
  HttpServer::Handler handler_;
};

}  // namespace

class HttpServer::State {
 public:
  State(const Address& listen, Handler handler)
      : service_(std::move(handler)),
        loop_(std::move(listen_tcp(listen, 1).front()), service_, limit_) {}

  [[nodiscard]] Address address() const { return loop_.address(); }

 private:
  HandlerService service_;
  /// The rest of the process needs descriptors too.
  ConnectionLimit limit_{.standing = std::min<size_t>(256, raise_open_file_limit() / 8)};
  HttpLoop loop_;
};

HttpServer::HttpServer(const Address& listen, Handler handler)
    : state_(std::make_unique<State>(listen, std::move(handler))) {}

HttpServer::~HttpServer() = default;

Address HttpServer::address() const { return state_->address(); }

}  // namespace lockstep
