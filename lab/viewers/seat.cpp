#include "lab/viewers/seat.h"

#include <fmt/format.h>

#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>

#include "os/net/os_clock.h"
#include "os/net/socket_address.h"

namespace lockstep::lab {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;
using asio::ip::tcp;

/// Longer than a stream waits for a usual keyframe, or an edge holds a reload.
constexpr Duration kPatience = 8s;

tcp::endpoint endpoint_of(const Address& address) {
  const SocketAddress native(address);
  tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), native.get(), native.size());
  return endpoint;
}

bool comes_before(const MediaName& one, const MediaName& other) {
  return std::tie(one.segment, one.part) < std::tie(other.segment, other.part);
}

}  // namespace

Seat::Seat(const asio::any_io_executor& executor, StandState& stand, size_t edge,
           std::uint64_t seed)
    : stand_(stand), home_edge_(edge), random_(seed), socket_(executor), timer_(executor) {}

Seat::Task<> Seat::run() {
  co_await pause(from_seconds(random_.uniform() * to_seconds(stand_.plan.rush)));
  while (true) co_await visit();
}

void Seat::check_patience(LocalTime now) {
  if (socket_.is_open() && (now >= leaves_ || now - last_heard_ > kPatience)) socket_.close();
}

void Seat::settle(LocalTime now) {
  if (buffer_) buffer_->settle(now);
}

Seat::Task<> Seat::visit() {
  const AudiencePlan& plan = stand_.plan;
  ++stand_.report.visits;
  buffer_.emplace(local_now(), stand_.report);
  next_part_.reset();
  leaves_ = local_now() + from_seconds(random_.exponential(to_seconds(plan.mean_stay)));
  const bool takes_stream = random_.chance(plan.stream_share);

  for (size_t edge = home_edge_; local_now() < leaves_; edge = random_.below(plan.edges.size())) {
    try {
      last_heard_ = local_now();
      head_buffer_.clear();
      co_await socket_.async_connect(endpoint_of(plan.edges[edge].address), use_awaitable);
      socket_.non_blocking(true);
      if (takes_stream) co_await watch_stream();
      co_await watch_hls();
    } catch (const std::runtime_error&) {
      socket_.close();
    }
    if (local_now() >= leaves_) break;
    ++stand_.report.failures;
    co_await pause(from_seconds(random_.between(0.1, 1)));
  }
  settle(local_now());
}

Seat::Task<> Seat::watch_stream() {
  BodyChecker checker(stand_.evidence, false);
  const std::string file = "live.ts";
  const BodySink sink = [&](ByteView bytes) {
    const auto frames = static_cast<double>(checker.add(bytes));
    buffer_->add(last_heard_, from_seconds(frames / stand_.plan.fps));
  };
  co_await get(file, sink);
}

Seat::Task<> Seat::watch_hls() {
  std::string playlist;
  const BodySink sink = [&](ByteView bytes) { playlist += text_of(bytes); };
  for (std::string file = "live.m3u8";;) {
    playlist.clear();
    co_await get(file, sink);
    const std::vector<ListedPart> parts = listed_parts(playlist);
    if (parts.empty()) throw std::runtime_error("a playlist without parts");
    // A viewer that has fallen off the list of parts starts again, as a player would.
    if (!next_part_ || comes_before(*next_part_, parts.front().name)) {
      next_part_ = starting_part(parts);
    }
    for (const ListedPart& part : parts) {
      if (next_part_ && !comes_before(part.name, *next_part_)) co_await play_part(part);
    }
    const MediaName& last = parts.back().name;
    file = fmt::format("live.m3u8?_HLS_msn={}&_HLS_part={}", last.segment, *last.part + 1);
  }
}

Seat::Task<> Seat::play_part(const ListedPart& part) {
  if (part.gap) {
    ++stand_.report.gaps;
  } else {
    BodyChecker checker(stand_.evidence, true);
    const std::string file = part.name.to_string();
    const BodySink sink = [&](ByteView bytes) { checker.add(bytes); };
    co_await get(file, sink);
    checker.finish(file);
  }
  buffer_->add(local_now(), part.duration);
  next_part_ = part.name;
  ++*next_part_->part;
}

Seat::Task<> Seat::get(const std::string& file, const BodySink& sink) {
  const std::string request =
      fmt::format("GET /{} HTTP/1.1\r\nHost: edge\r\nAuthorization: Bearer {}\r\n\r\n", file,
                  stand_.plan.token);
  co_await asio::async_write(socket_, asio::buffer(request), use_awaitable);
  http::response_parser<http::empty_body> head;
  head.body_limit(UINT64_MAX);
  co_await http::async_read_header(socket_, head_buffer_, head, use_awaitable);
  if (head.get().result() != http::status::ok) throw std::runtime_error("refused");

  std::uint64_t left = head.content_length().value_or(UINT64_MAX);
  const auto take = [&](const void* bytes, size_t size) {
    last_heard_ = local_now();
    stand_.report.bytes += size;
    left -= std::min<std::uint64_t>(size, left);
    sink({static_cast<const std::uint8_t*>(bytes), size});
  };
  take(head_buffer_.cdata().data(), head_buffer_.size());
  head_buffer_.clear();
  // Thousands of viewers share one buffer, so each waits first and then reads at once.
  while (left > 0) {
    co_await socket_.async_wait(tcp::socket::wait_read, use_awaitable);
    boost::system::error_code error;
    const size_t size = socket_.read_some(asio::buffer(stand_.read_buffer), error);
    if (error && error != asio::error::would_block) throw boost::system::system_error(error);
    take(stand_.read_buffer.data(), size);
  }
}

Seat::Task<> Seat::pause(Duration time) {
  timer_.expires_after(time);
  co_await timer_.async_wait(use_awaitable);
}

}  // namespace lockstep::lab
