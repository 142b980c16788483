#include "os/tunnel/pump.h"

#include <netinet/tcp.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/deferred.hpp>
#include <boost/asio/experimental/parallel_group.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "core/link/opening.h"
#include "core/link/wire.h"

namespace lockstep::tunnel {
namespace {

using asio::use_awaitable;
using asio::ip::udp;

constexpr size_t kLongestDatagram = 1500;
/// One TLS record.
constexpr size_t kBatchBytes = 16'384;
/// Room for a keyframe. More would only be delay on a line that is too thin.
constexpr int kQueuedBytes = 512 << 10;
constexpr int kUnsentBytes = 32 << 10;

/// Until either ends. Throws what that one did.
asio::awaitable<void> race(asio::awaitable<void> one, asio::awaitable<void> other) {
  const auto executor = co_await asio::this_coro::executor;
  const auto [order, first, second] =
      co_await asio::experimental::make_parallel_group(
          co_spawn(executor, std::move(one), asio::deferred),
          co_spawn(executor, std::move(other), asio::deferred))
          .async_wait(asio::experimental::wait_for_one(), use_awaitable);
  if (const std::exception_ptr failure = order[0] == 0 ? first : second)
    std::rethrow_exception(failure);
}

asio::awaitable<void> fail_after(Duration limit) {
  co_await pause_for(limit);
  throw std::runtime_error("no answer");
}

asio::awaitable<void> fail_in_silence(bool& has_heard, Duration patience) {
  for (has_heard = true; std::exchange(has_heard, false);) co_await pause_for(patience);
  throw std::runtime_error("no answer");
}

asio::awaitable<void> to_stream(udp::socket& socket, Stream& stream, bool& has_link) {
  std::vector<std::uint8_t> batch(kBatchBytes);
  while (true) {
    size_t filled = 0;
    boost::system::error_code error;
    while (filled + 2 + kLongestDatagram <= batch.size()) {
      const size_t size =
          socket.receive(asio::buffer(&batch[filled + 2], kLongestDatagram), 0, error);
      if (error) break;
      has_link = has_link || session_index_of(ByteView(&batch[filled + 2], size));
      batch[filled] = static_cast<std::uint8_t>(size >> 8U);
      batch[filled + 1] = static_cast<std::uint8_t>(size);
      filled += 2 + size;
    }
    if (filled > 0) {
      co_await async_write(stream, asio::buffer(batch, filled), use_awaitable);
    } else {
      // Unlike async_wait, a peek also ends for a datagram that is there already.
      co_await socket.async_receive(asio::buffer(batch, 1), udp::socket::message_peek,
                                    use_awaitable);
    }
  }
}

asio::awaitable<void> from_stream(Stream& stream, udp::socket& socket, bool& has_heard) {
  std::array<std::uint8_t, 2> length{};
  std::vector<std::uint8_t> datagram(kLongestDatagram);
  while (true) {
    co_await async_read(stream, asio::buffer(length), use_awaitable);
    const size_t size = (size_t{length[0]} << 8U) | length[1];
    if (size < sizeof(wire::Header) || size > datagram.size())
      throw std::runtime_error("the other end is no Lockstep node");
    co_await async_read(stream, asio::buffer(datagram, size), use_awaitable);
    has_heard = true;
    boost::system::error_code lost;
    socket.send(asio::buffer(datagram, size), 0, lost);
  }
}

}  // namespace

Address address_of(const asio::ip::address& ip, std::uint16_t port) {
  return ip.is_v4() ? Address::v4(ip.to_v4().to_uint(), port)
                    : Address{ip.to_v6().to_bytes(), port};
}

udp::socket socket_towards(const asio::any_io_executor& executor, const Address& port) {
  const asio::ip::address_v6 mapped(port.ip);
  asio::ip::address ip = mapped;
  if (port.is_v4()) ip = make_address_v4(asio::ip::v4_mapped, mapped);
  if (ip.is_unspecified()) ip = asio::ip::address_v4::loopback();
  udp::socket socket(executor, {ip, 0});
  socket.set_option(udp::socket::receive_buffer_size(kQueuedBytes));
  socket.non_blocking(true);
  socket.connect({ip, port.port});
  return socket;
}

asio::awaitable<void> pause_for(Duration length) {
  asio::steady_timer timer(co_await asio::this_coro::executor, length);
  co_await timer.async_wait(use_awaitable);
}

asio::awaitable<void> within(Duration limit, asio::awaitable<void> work) {
  return race(std::move(work), fail_after(limit));
}

asio::awaitable<void> pump(Stream& stream, udp::socket& socket, Duration patience, bool& has_link) {
  stream.next_layer().set_option(asio::ip::tcp::no_delay(true));
  setsockopt(stream.next_layer().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kUnsentBytes,
             sizeof kUnsentBytes);
  // CUBIC takes each loss for congestion, and gives out at a thousandth. The host may forbid this.
  constexpr std::string_view kControl = "bbr";
  setsockopt(stream.next_layer().native_handle(), IPPROTO_TCP, TCP_CONGESTION, kControl.data(),
             kControl.size());
  bool has_heard = true;
  co_await race(race(to_stream(socket, stream, has_link), from_stream(stream, socket, has_heard)),
                fail_in_silence(has_heard, patience));
}

}  // namespace lockstep::tunnel
