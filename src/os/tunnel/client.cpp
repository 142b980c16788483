#include "os/tunnel/client.h"

#include <fmt/format.h>
#include <sodium.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <mutex>

#include "os/tunnel/pump.h"

namespace lockstep {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using asio::ip::udp;

/// A link says something at least once a second.
constexpr Duration kLongestSilence = 3s;
constexpr Duration kBetweenCalls = 250ms;
constexpr Duration kLongestBetweenCalls = 4s;
constexpr Duration kLookUpEvery = 1min;
constexpr size_t kLongestProxyAnswer = 8192;

std::string base64_of(const std::string& text) {
  std::string coded(sodium_base64_encoded_len(text.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(coded.data(), coded.size(), reinterpret_cast<const unsigned char*>(text.data()),
                    text.size(), sodium_base64_VARIANT_ORIGINAL);
  coded.pop_back();
  return coded;
}

asio::awaitable<void> ask_proxy(tcp::socket& socket, const HttpProxy& proxy, const HostPort& to) {
  std::string request = fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n", to.to_string());
  if (!proxy.login.empty())
    request += "Proxy-Authorization: Basic " + base64_of(proxy.login) + "\r\n";
  request += "\r\n";
  co_await async_write(socket, asio::buffer(request), use_awaitable);
  // In TLS the caller speaks first, so nothing follows the answer.
  std::string answer;
  co_await async_read_until(socket, asio::dynamic_buffer(answer, kLongestProxyAnswer), "\r\n\r\n",
                            use_awaitable);
  if (answer.starts_with("HTTP/1.") && answer.substr(8).starts_with(" 2")) co_return;
  throw std::runtime_error("the proxy said " +
                           answer.substr(0, std::min<size_t>(answer.find('\r'), 80)));
}

}  // namespace

class TunnelClient::State {
 public:
  State(TunnelSettings settings, const Address& udp_port) : settings_(std::move(settings)) {
    for (size_t door = 0; door < settings_.targets.size(); ++door) {
      udp::socket socket = tunnel::socket_towards(context_.get_executor(), udp_port);
      const udp::endpoint local = socket.local_endpoint();
      doors.push_back({tunnel::address_of(local.address(), local.port())});
      if (const auto known = settings_.targets[door].server.numeric())
        doors.back().stands_for = {*known};
      if (doors.back().stands_for.empty()) co_spawn(context_, look_up(door), asio::detached);
      co_spawn(context_, serve(door, std::move(socket)), asio::detached);
    }
    thread_.emplace(context_);
  }

  std::mutex mutex;
  std::vector<Door> doors;

 private:
  asio::awaitable<void> look_up(size_t door) {
    const HostPort& server = settings_.targets[door].server;
    udp::resolver resolver(context_);
    while (true) {
      boost::system::error_code error;
      const auto found = co_await resolver.async_resolve(
          server.host, "", udp::resolver::flags{}, asio::redirect_error(use_awaitable, error));
      std::vector<Address> addresses;
      for (const auto& one : found)
        addresses.push_back(tunnel::address_of(one.endpoint().address(), server.port));
      if (!error) {
        const std::scoped_lock lock(mutex);
        doors[door].stands_for = std::move(addresses);
      }
      co_await tunnel::pause_for(error ? kLongestBetweenCalls : kLookUpEvery);
    }
  }

  asio::awaitable<void> call(tunnel::Stream& stream, const TunnelTarget& target) {
    const HostPort server = target.by_tcp();
    const HostPort& first = settings_.proxy ? settings_.proxy->place : server;
    tcp::resolver resolver(context_);
    const std::string port = std::to_string(first.port);
    const auto found =
        co_await resolver.async_resolve(first.host, port, tcp::resolver::flags{}, use_awaitable);
    co_await async_connect(stream.next_layer(), found, use_awaitable);
    if (settings_.proxy) co_await ask_proxy(stream.next_layer(), *settings_.proxy, server);
    // Firewalls that allow by name go by this.
    if (!server.numeric()) SSL_set_tlsext_host_name(stream.native_handle(), server.host.c_str());
    co_await stream.async_handshake(tunnel::Stream::client, use_awaitable);
  }

  asio::awaitable<void> serve(size_t door, udp::socket socket) {
    std::array<std::uint8_t, 1> byte{};
    for (Duration wait = kBetweenCalls;; wait = std::min(2 * wait, kLongestBetweenCalls)) {
      boost::system::error_code error;
      co_await socket.async_receive(asio::buffer(byte), udp::socket::message_peek,
                                    asio::redirect_error(use_awaitable, error));
      bool was_open = false;
      try {
        tunnel::Stream stream(context_, tls_);
        co_await tunnel::within(tunnel::kToConnect, call(stream, settings_.targets[door]));
        was_open = true;
        note_failure(door, "");
        bool has_link = false;
        co_await tunnel::pump(stream, socket, kLongestSilence, has_link);
      } catch (const boost::system::system_error& failure) {
        if (!was_open) note_failure(door, failure.code().message());
      } catch (const std::exception& failure) {
        if (!was_open) note_failure(door, failure.what());
      }
      // A server that is being upgraded takes the next call at once.
      if (was_open) wait = kBetweenCalls / 16;
      co_await tunnel::pause_for(wait);
      // What has waited is stale, and would keep the calls going for a door that is no longer used.
      while (!was_open && !error) socket.receive(asio::buffer(byte), 0, error);
    }
  }

  void note_failure(size_t door, std::string why) {
    const std::scoped_lock lock(mutex);
    doors[door].failure = std::move(why);
  }

  TunnelSettings settings_;
  asio::ssl::context tls_{asio::ssl::context::tls_client};
  asio::io_context context_{1};
  std::optional<tunnel::LoopThread> thread_;
};

TunnelClient::TunnelClient(const TunnelSettings& settings, const Address& udp_port)
    : state_(std::make_unique<State>(settings, udp_port)) {}

TunnelClient::~TunnelClient() = default;

std::optional<std::vector<TunnelClient::Door>> TunnelClient::doors() const {
  const std::unique_lock lock(state_->mutex, std::try_to_lock);
  return lock ? std::optional(state_->doors) : std::nullopt;
}

}  // namespace lockstep
