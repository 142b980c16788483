#include "os/https/server.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <list>

#include "core/base/time.h"
#include "os/http/listener.h"
#include "os/net/hang_up.h"
#include "os/net/socket_address.h"

namespace lockstep {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;
using asio::ip::tcp;
using Parser = http::request_parser<http::string_body>;

constexpr size_t kMostConnections = 512;
constexpr size_t kLongestHead = 8192;
/// For each of the handshake, a request's head and its body.
constexpr Duration kTimeToSend = 10s;
constexpr Duration kTimeToReceive = 60s;
/// Between requests. Pools and balancers keep a connection for a minute, and a POST that crosses
/// its closing has an unknown outcome.
constexpr Duration kTimeToIdle = 75s;
constexpr Duration kTimeToLeave = 1s;

struct Client {
  Client(tcp::socket socket, asio::ssl::context& tls) : stream(std::move(socket), tls) {}

  beast::ssl_stream<beast::tcp_stream> stream;
  beast::flat_buffer buffer{2 * kLongestHead};
  bool has_job = false;
};

asio::ssl::context tls_with(const std::filesystem::path& certificate,
                            const std::filesystem::path& private_key) {
  asio::ssl::context tls(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(tls.native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(tls.native_handle(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  beast::error_code error;
  if (tls.use_certificate_chain_file(certificate, error))
    throw std::runtime_error("cannot read a PEM certificate from " + certificate.string());
  if (tls.use_private_key_file(private_key, asio::ssl::context::pem, error) ||
      SSL_CTX_check_private_key(tls.native_handle()) != 1) {
    throw std::runtime_error(fmt::format("cannot read the PEM key of {} from {}",
                                         certificate.string(), private_key.string()));
  }
  return tls;
}

HttpRequest head_of(const Parser& parser, const Client& client) {
  const std::string_view target = parser.get().target();
  const size_t query = std::min(target.find('?'), target.size());
  const tcp::endpoint peer = client.stream.next_layer().socket().remote_endpoint();
  const asio::ip::address ip = peer.address();
  HttpRequest head{
      .method = parser.get().method_string(),
      .path = std::string(target.substr(0, query)),
      .query = std::string(target.substr(std::min(query + 1, target.size()))),
      .peer = {
          (ip.is_v4() ? make_address_v6(asio::ip::v4_mapped, ip.to_v4()) : ip.to_v6()).to_bytes(),
          peer.port()}};
  for (const auto& field : parser.get()) {
    std::string& name = head.headers.emplace_back(field.name_string(), field.value()).first;
    std::ranges::transform(name, name.begin(), [](unsigned char one) { return std::tolower(one); });
  }
  return head;
}

asio::awaitable<void> send(Client& client, std::string text) {
  client.stream.next_layer().expires_after(kTimeToReceive);
  co_await asio::async_write(client.stream, asio::buffer(text), use_awaitable);
}

asio::awaitable<void> await_request(Client& client) {
  client.stream.next_layer().expires_after(kTimeToIdle);
  const size_t size =
      co_await client.stream.async_read_some(client.buffer.prepare(1), use_awaitable);
  client.buffer.commit(size);
}

/// Closing with a body unread would reset the connection, and the client might lose the answer.
asio::awaitable<void> take_leave(Client& client) {
  beast::error_code ignored;
  client.stream.next_layer().expires_after(kTimeToLeave);
  co_await client.stream.async_shutdown(asio::redirect_error(use_awaitable, ignored));
  for (std::array<char, 16384> rest{};;)
    co_await client.stream.next_layer().async_read_some(asio::buffer(rest), use_awaitable);
}

}  // namespace

class HttpsServer::State {
 public:
  State(const Address& listen, asio::ssl::context tls, HttpsHandler& handler)
      : handler_(handler), tls_(std::move(tls)) {
    acceptor_.assign(listening_family(listen) == AF_INET ? tcp::v4() : tcp::v6(),
                     listen_tcp(listen, 1).front().release());
  }

  void run() {
    signals_.async_wait([this](const beast::error_code& /*error*/, int /*signal*/) {
      acceptor_.close();
      drop_idle(0);
    });
    asio::co_spawn(context_, accept(), asio::detached);
    context_.run();
  }

 private:
  /// The longest unused go first, so that connections which say nothing cannot shut anybody out.
  void drop_idle(size_t keep) {
    for (auto client = clients_.begin(); client != clients_.end() && clients_.size() > keep;) {
      if ((*client)->has_job) {
        ++client;
      } else {
        (*client)->stream.next_layer().close();
        client = clients_.erase(client);
      }
    }
  }

  void note_use(const Client& client) {
    const auto place = std::ranges::find(clients_, &client, &std::shared_ptr<Client>::get);
    if (place != clients_.end()) clients_.splice(clients_.end(), clients_, place);
  }

  asio::awaitable<void> accept() {
    while (acceptor_.is_open()) {
      beast::error_code error;
      tcp::socket socket =
          co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
      if (error) {
        // With no descriptor to spare, it would fail again at once.
        asio::steady_timer pause(context_, 20ms);
        co_await pause.async_wait(use_awaitable);
        continue;
      }
      drop_idle(kMostConnections - 1);
      const auto& client = clients_.emplace_back(std::make_shared<Client>(std::move(socket), tls_));
      // A connection that fails or times out ends by an exception, which concerns nobody else.
      asio::co_spawn(
          context_, converse(*client),
          [this, client](const std::exception_ptr& /*end*/) { clients_.remove(client); });
    }
  }

  asio::awaitable<void> converse(Client& client) {
    client.stream.next_layer().expires_after(kTimeToSend);
    co_await client.stream.async_handshake(asio::ssl::stream_base::server, use_awaitable);
    for (bool goes_on = true; goes_on;) {
      Parser parser;
      HttpResponse response = co_await answer_next(client, parser);
      goes_on = parser.is_done() && parser.keep_alive() && acceptor_.is_open();
      if (goes_on) {
        response.headers.emplace_back("Keep-Alive", fmt::format("timeout={}", kTimeToIdle / 1s));
      } else {
        response.headers.emplace_back("Connection", "close");
      }
      std::string text = response.head(response.body.size());
      if (parser.get().method() != http::verb::head) text += response.body;
      note_use(client);
      client.has_job = false;
      co_await send(client, std::move(text));
      if (goes_on && client.buffer.size() == 0) co_await await_request(client);
    }
    co_await take_leave(client);
  }

  asio::awaitable<HttpResponse> answer_next(Client& client, Parser& parser) {
    beast::error_code error;
    auto noting_error = asio::redirect_error(use_awaitable, error);
    parser.header_limit(kLongestHead);
    parser.body_limit(std::numeric_limits<std::uint64_t>::max());
    client.stream.next_layer().expires_after(kTimeToSend);
    co_await http::async_read_header(client.stream, client.buffer, parser, noting_error);
    if (error) co_return refusal(error, 0);
    HttpRequest request = head_of(parser, client);
    auto verdict = handler_.receive(request);
    if (auto* response = std::get_if<HttpResponse>(&verdict)) co_return std::move(*response);

    const HttpsHandler::Job& job = std::get<HttpsHandler::Job>(verdict);
    if (parser.content_length().value_or(0) > job.longest_body)
      co_return refusal(http::error::body_limit, job.longest_body);
    client.has_job = true;
    parser.body_limit(job.longest_body);
    if (beast::iequals(request.header("expect"), "100-continue"))
      co_await send(client, "HTTP/1.1 100 Continue\r\n\r\n");
    client.stream.next_layer().expires_after(kTimeToSend);
    co_await http::async_read(client.stream, client.buffer, parser, noting_error);
    if (error) co_return refusal(error, job.longest_body);
    request.body = std::move(parser.get().body());
    request.is_awaited = [socket = client.stream.next_layer().socket().native_handle()] {
      return !has_hung_up(socket);
    };
    asio::thread_pool& workers = workers_.at(static_cast<size_t>(job.lane));
    co_return co_await asio::co_spawn(workers, work(job, request), use_awaitable);
  }

  static asio::awaitable<HttpResponse> work(const HttpsHandler::Job& job,
                                            const HttpRequest& request) {
    co_return job.answer(request);
  }

  /// Throws if the client has gone, or has fallen silent.
  HttpResponse refusal(const beast::error_code& error, size_t longest_body) {
    if (error == http::error::header_limit)
      return handler_.refusal(431,
                              fmt::format("a request's head has at most {} bytes", kLongestHead));
    if (error == http::error::body_limit)
      return handler_.refusal(
          413, fmt::format("this request's body has at most {} bytes", longest_body));
    const beast::error_code ended = http::error::end_of_stream;
    if (error == ended || error.category() != ended.category()) throw beast::system_error(error);
    return handler_.refusal(400, "this is not HTTP/1.1: " + error.message());
  }

  HttpsHandler& handler_;
  asio::ssl::context tls_;
  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  asio::signal_set signals_{context_, SIGTERM, SIGINT};
  std::list<std::shared_ptr<Client>> clients_;
  /// By lane.
  std::array<asio::thread_pool, 3> workers_{asio::thread_pool(96), asio::thread_pool(16),
                                            asio::thread_pool(48)};
};

HttpsServer::HttpsServer(const Address& listen, const std::filesystem::path& certificate,
                         const std::filesystem::path& private_key, HttpsHandler& handler)
    : state_(std::make_unique<State>(listen, tls_with(certificate, private_key), handler)) {}

HttpsServer::~HttpsServer() = default;

void HttpsServer::run() { state_->run(); }

}  // namespace lockstep
