#include "app/status/status_client.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

namespace lockstep {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

asio::awaitable<std::string> get(Address address, std::string path, Duration patience) {
  const asio::ip::address_v6 ip(address.ip);
  boost::beast::tcp_stream stream(co_await asio::this_coro::executor);
  stream.expires_after(patience);
  asio::ip::tcp::endpoint endpoint(ip, address.port);
  if (address.is_v4()) endpoint.address(make_address_v4(asio::ip::v4_mapped, ip));
  co_await stream.async_connect(endpoint, asio::use_awaitable);

  http::request<http::empty_body> request(http::verb::get, path, 11);
  request.set(http::field::host, address.to_string());
  co_await http::async_write(stream, request, asio::use_awaitable);
  boost::beast::flat_buffer buffer;
  http::response_parser<http::string_body> response;
  // Each site takes half a kilobyte in each of its feeds, so Beast's 8 MB would not hold a large
  // set.
  response.body_limit(256 << 20);
  co_await http::async_read(stream, buffer, response, asio::use_awaitable);
  co_return std::move(response.get().body());
}

}  // namespace

Json fetch_status(const Address& address, const std::string& path, Duration patience) {
  asio::io_context context;
  auto body = asio::co_spawn(context, get(address, path, patience), asio::use_future);
  context.run();
  try {
    Json status = Json::parse(body.get(), nullptr, false);
    if (status.contains("headline") || status.contains("matches")) return status;
    if (status.contains("error")) throw std::runtime_error(json_text(status["error"]));
    throw std::runtime_error(
        fmt::format("{} gave no status: the node is frozen, or this is not a status port",
                    address.to_string()));
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format(
        "no answer from {}: {}. Is the node running, and is this its [status] listen address?",
        address.to_string(), error.code().message()));
  }
}

}  // namespace lockstep
