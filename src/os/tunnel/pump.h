#pragma once

// What both ends of a tunnel do: datagrams between a UDP socket on this host and a TLS stream, each
// behind its length in two bytes. They are sealed already, so TLS is there only to pass firewalls,
// and neither end checks a certificate.

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/ssl.hpp>
#include <thread>

#include "core/base/address.h"
#include "core/base/time.h"

namespace lockstep::tunnel {

namespace asio = boost::asio;
using Stream = asio::ssl::stream<asio::ip::tcp::socket>;

inline constexpr Duration kToConnect = 5s;

Address address_of(const asio::ip::address& ip, std::uint16_t port);

/// It hears only the node's own `port`, and sends only there. Throws std::exception.
asio::ip::udp::socket socket_towards(const asio::any_io_executor& executor, const Address& port);

asio::awaitable<void> pause_for(Duration length);
/// Runs `work`, and throws if that fails or takes longer than `limit`.
asio::awaitable<void> within(Duration limit, asio::awaitable<void> work);

/// Until the stream fails, or has brought nothing for `patience`. Then it throws. While the stream
/// is full, the socket's buffer fills and drops, as a thin line would. `has_link` is set once
/// this host's node sends a sealed datagram, which it does only to a peer that has shown its key.
asio::awaitable<void> pump(Stream& stream, asio::ip::udp::socket& socket, Duration patience,
                           bool& has_link);

/// Make it the last member, so that it has stopped before the others go.
class LoopThread {
 public:
  explicit LoopThread(asio::io_context& context)
      : context_(context), thread_([&context] { context.run(); }) {}
  ~LoopThread() { context_.stop(); }
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;

 private:
  asio::io_context& context_;
  std::jthread thread_;
};

}  // namespace lockstep::tunnel
