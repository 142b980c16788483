#pragma once

// A client is a small state machine with a queue of shared pieces, so it costs no thread and no
// copy of the feed. Every wait has a time limit, so a slow client holds nothing for long.
//
// Connecting earns nothing. A client has a seat only once its service gives it one, and only while
// it uses it. All others stand in the lobby, where the one that spoke longest ago is closed to make
// room for a newcomer. So no number of idle connections keeps anyone out.

#include <atomic>
#include <deque>
#include <list>
#include <memory>

#include "core/base/time.h"
#include "os/http/headcount.h"
#include "os/http/load_gauge.h"
#include "os/http/page_lender.h"
#include "os/http/piece.h"

namespace lockstep {

class HttpConnection;

/// What a loop serves. Every call comes from the loop's thread.
class HttpService {
 public:
  virtual ~HttpService() = default;
  /// Answers on `connection`, at once or later. The next request waits until it has.
  virtual void handle_request(HttpConnection& connection, const HttpRequest& request) = 0;
  /// After HttpLoop::wake(), and ten times a second.
  virtual void handle_wake(LocalTime /*now*/) {}
};

/// Counts up from one thread, for any thread to read.
class Tally {
 public:
  void add(std::uint64_t amount = 1) { set(get() + amount); }
  void set(std::uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

struct HttpTallies {
  Tally requests;
  Tally bytes_sent;
  Tally refused;
  Tally shed;
};

struct HttpTimeouts {
  /// From connecting, or from a later request's first byte, to the whole request.
  Duration request = 5s;
  /// Between requests. Longer than the minute after which proxies give up a connection.
  Duration idle = 75s;
  /// Between requests, before a seat is given up. A player asks at least once in a segment.
  Duration seat = 15s;
  /// To take a whole response.
  Duration response = 20s;
  /// To take each piece of a stream.
  Duration stream = 5s;
};

/// How many clients the loops of one server may have between them.
struct ConnectionLimit {
  size_t seats = 0;
  /// So many more connections are open at most.
  size_t standing = 256;
  std::atomic<size_t> seated = 0;
  std::atomic<size_t> open = 0;
};

/// What the connections of one loop share.
struct HttpContext {
  HttpService& service;
  HttpTimeouts timeouts;
  ConnectionLimit& limit;
  LoadGauge load;
  /// Of this loop's connections.
  size_t seated = 0;
  /// The others, by when they last spoke.
  std::list<HttpConnection*> lobby;
  /// When the loop last woke.
  LocalTime now{};
  HttpTallies tallies;
  PageLender lender;
  /// Reused, to keep its memory.
  HttpRequest request;
  /// Sockets whose connections have closed, for the loop to forget.
  std::vector<int> closed;
};

/// One client: reads its requests one at a time, and writes what is queued for it.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(HttpContext& context, FileDescriptor socket, const Address& peer);

  /// If the server has no seat left, or no time for one more, it answers 503 and returns false.
  bool take_seat();
  /// Answers the current request.
  void reply(const ReadyResponse& response);
  void reply_and_close(HttpResponse response);
  /// Answers with a body that has no end, made of what is passed to stream().
  void begin_stream(const Piece& head);
  void stream(const Piece& piece);
  /// Sends what was queued outside HttpService::handle_request(), and goes on to the next request.
  void advance();
  /// At once, dropping whatever is unsent.
  void abort();
  [[nodiscard]] bool closed() const { return state_ == State::kClosed; }
  /// It counts there, and nowhere else, until it closes.
  void take_place(const Headcount::Place& place) { place_ = place; }

  // For the loop.
  void handle_events(std::uint32_t epoll_events);
  void enforce_timeouts();
  /// Closes the socket; a service may still hold the object.
  void release() { socket_ = {}; }

 private:
  enum class State : std::uint8_t { kReading, kAnswering, kStreaming, kClosing, kClosed };
  struct Queued {
    Piece piece;
    LocalTime deadline;
  };

  void read_input(bool until_end);
  bool take_request();
  bool flush();
  ssize_t send_front();
  void stand_last();
  void leave_seat_or_lobby();
  void close();

  HttpContext& context_;
  FileDescriptor socket_;
  Address peer_;
  State state_ = State::kReading;
  Headcount::Place place_;
  std::string input_;
  std::deque<Queued> output_;
  LocalTime request_deadline_;
  LocalTime answered_at_ = kLongAgo;
  /// Its place in the lobby; none while it has a seat.
  std::optional<std::list<HttpConnection*>::iterator> standing_;
  bool head_only_ = false;
  bool keep_alive_ = false;
  bool input_ended_ = false;
  /// The socket is full, and the loop will say when it no longer is.
  bool blocked_ = false;
};

}  // namespace lockstep
