#include "os/http/connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

#include "os/http/request_parser.h"

namespace lockstep {

HttpConnection::HttpConnection(HttpContext& context, FileDescriptor socket, const Address& peer)
    : context_(context),
      socket_(std::move(socket)),
      peer_(peer),
      request_deadline_(context.now + context.timeouts.request),
      standing_(context.lobby.insert(context.lobby.end(), this)) {}

bool HttpConnection::take_seat() {
  if (!standing_) return true;
  ConnectionLimit& limit = context_.limit;
  if (limit.seated++ >= limit.seats || !context_.load.has_room_beside(context_.seated)) {
    --limit.seated;
    context_.tallies.refused.add();
    reply_and_close(
        {.status = 503, .body = "This server is full.\n", .headers = {{"Retry-After", "1"}}});
    return false;
  }
  leave_seat_or_lobby();
  ++context_.seated;
  return true;
}

void HttpConnection::stand_last() {
  leave_seat_or_lobby();
  standing_ = context_.lobby.insert(context_.lobby.end(), this);
}

void HttpConnection::leave_seat_or_lobby() {
  if (const auto place = std::exchange(standing_, std::nullopt)) {
    context_.lobby.erase(*place);
  } else {
    --context_.seated;
    --context_.limit.seated;
  }
}

void HttpConnection::reply(const ReadyResponse& response) {
  if (closed()) return;
  const LocalTime deadline = context_.now + context_.timeouts.response;
  if (head_only_) {
    output_.push_back({response.pieces.front().first(response.head_size), deadline});
  } else {
    for (const Piece& piece : response.pieces) output_.push_back({piece, deadline});
  }
  state_ = keep_alive_ ? State::kReading : State::kClosing;
  answered_at_ = context_.now;
  request_deadline_ = context_.now + context_.timeouts.idle;
}

void HttpConnection::reply_and_close(HttpResponse response) {
  keep_alive_ = false;
  response.headers.emplace_back("Connection", "close");
  reply(ReadyResponse::of(response));
}

void HttpConnection::begin_stream(const Piece& head) {
  stream(head);
  state_ = head_only_ ? State::kClosing : State::kStreaming;
}

void HttpConnection::stream(const Piece& piece) {
  if (state_ == State::kClosing || closed() || piece.bytes.empty()) return;
  output_.push_back({piece, context_.now + context_.timeouts.stream});
}

void HttpConnection::advance() {
  while (!closed() && flush()) {
    if (state_ == State::kReading && take_request()) continue;
    if (state_ == State::kClosing || input_ended_) close();
    return;
  }
}

void HttpConnection::abort() {
  if (closed()) return;
  const linger reset{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  close();
}

void HttpConnection::handle_events(std::uint32_t epoll_events) {
  if (closed()) return;
  if ((epoll_events & (EPOLLERR | EPOLLHUP)) != 0) return close();
  if ((epoll_events & EPOLLOUT) != 0) blocked_ = false;
  if ((epoll_events & EPOLLIN) != 0) read_input((epoll_events & EPOLLRDHUP) != 0);
  advance();
}

void HttpConnection::enforce_timeouts() {
  if (closed()) return;
  if (!output_.empty()) {
    if (context_.now <= output_.front().deadline) return;
    context_.tallies.shed.add();
    abort();
  } else if (state_ == State::kReading && context_.now > request_deadline_) {
    close();
  } else if (state_ == State::kReading && !standing_ &&
             context_.now > answered_at_ + context_.timeouts.seat) {
    stand_last();
  }
}

void HttpConnection::read_input(bool until_end) {
  request_deadline_ = std::min(request_deadline_, context_.now + context_.timeouts.request);
  std::array<char, 4096> buffer;
  while (true) {
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) {
      input_ended_ = size == 0 || errno != EAGAIN;
      return;
    }
    input_.append(buffer.data(), static_cast<size_t>(size));
    // Enough to tell one oversized request so, but not to hoard for a client that never reads.
    if (input_.size() > 4 * kMaxRequestBytes) return abort();
    if (static_cast<size_t>(size) < buffer.size() && !until_end) return;
  }
}

bool HttpConnection::take_request() {
  using Parse = ParsedRequest::State;
  if (input_.empty()) return false;
  HttpRequest& request = context_.request;
  const ParsedRequest parsed = parse_request(input_, request);
  if (parsed.state == Parse::kIncomplete) return false;

  input_.erase(0, parsed.size);
  state_ = State::kAnswering;
  keep_alive_ = parsed.keep_alive;
  head_only_ = parsed.state == Parse::kWhole && request.method == "HEAD";
  context_.tallies.requests.add();
  if (parsed.state == Parse::kMalformed) {
    reply_and_close({.status = 400, .body = "This is not an HTTP/1.1 request.\n"});
  } else if (parsed.state == Parse::kTooLarge) {
    reply_and_close({.status = 413, .body = "A request may have 16 KiB at most.\n"});
  } else {
    request.peer = peer_;
    if (standing_) stand_last();
    context_.service.handle_request(*this, request);
  }
  return true;
}

/// Returns whether everything has been sent.
bool HttpConnection::flush() {
  while (!output_.empty()) {
    if (blocked_) return false;
    const ssize_t sent = send_front();
    if (sent <= 0) {
      blocked_ = sent < 0 && errno == EAGAIN;
      if (!blocked_) close();
      return false;
    }
    context_.tallies.bytes_sent.add(sent);
    for (auto left = static_cast<size_t>(sent); left > 0;) {
      ByteView& bytes = output_.front().piece.bytes;
      const size_t taken = std::min(left, bytes.size());
      bytes = bytes.subspan(taken);
      left -= taken;
      if (bytes.empty()) output_.pop_front();
    }
  }
  return true;
}

ssize_t HttpConnection::send_front() {
  const Piece& front = output_.front().piece;
  if (!front.lendable) {
    return send(socket_.get(), front.bytes.data(), front.bytes.size(),
                MSG_NOSIGNAL | (output_.size() > 1 ? MSG_MORE : 0));
  }
  // Frames that lie side by side go in one call.
  ByteView run = front.bytes.first(0);
  for (const auto& [piece, deadline] : output_) {
    if (piece.owner != front.owner || piece.bytes.data() != run.data() + run.size()) break;
    run = {run.data(), run.size() + piece.bytes.size()};
  }
  return context_.lender.send(socket_.get(), run);
}

void HttpConnection::close() {
  state_ = State::kClosed;
  leave_seat_or_lobby();
  output_.clear();
  place_.reset();
  context_.closed.push_back(socket_.get());
}

}  // namespace lockstep
