#pragma once

#include <utility>

// Asio uses std::exchange without including it.
#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>

#include "core/base/random.h"
#include "lab/viewers/evidence.h"
#include "lab/viewers/part_list.h"
#include "lab/viewers/play_buffer.h"

namespace lockstep::lab {

/// What the viewers of one thread share.
struct StandState {
  const AudiencePlan& plan;
  AudienceReport report;
  Evidence evidence;
  Bytes read_buffer = Bytes(256 * 1024);
};

/// One place in the audience, taken by one viewer after another.
class Seat {
 public:
  template <class T = void>
  using Task = boost::asio::awaitable<T>;

  Seat(const boost::asio::any_io_executor& executor, StandState& stand, size_t edge,
       std::uint64_t seed);

  /// Never ends.
  Task<> run();
  /// Hangs up if the viewer is due to leave, or its edge has been silent for too long.
  void check_patience(LocalTime now);
  /// Accounts for the viewer's time so far.
  void settle(LocalTime now);

 private:
  using BodySink = std::function<void(ByteView)>;

  Task<> visit();
  Task<> watch_stream();
  Task<> watch_hls();
  Task<> play_part(const ListedPart& part);
  /// Throws unless the whole body came, with status 200.
  Task<> get(const std::string& file, const BodySink& sink);
  Task<> pause(Duration time);

  StandState& stand_;
  size_t home_edge_;
  Random random_;
  boost::asio::ip::tcp::socket socket_;
  boost::asio::steady_timer timer_;
  boost::beast::flat_buffer head_buffer_;

  // Of the present viewer.
  std::optional<PlayBuffer> buffer_;
  /// The part to play next, or one past the end of its segment.
  std::optional<MediaName> next_part_;
  LocalTime leaves_{};
  LocalTime last_heard_{};
};

}  // namespace lockstep::lab
