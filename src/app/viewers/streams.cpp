#include "app/viewers/streams.h"

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kLongestBatch = 200ms;

}  // namespace

void Streams::add(HttpConnection& connection, std::string_view token, UtcTime until,
                  const Headcount& count) {
  connection.begin_stream(stream_head());
  streams_.push_back({connection.shared_from_this(), std::string(token), until, count.place()});
}

void Streams::send(LocalTime now, std::vector<StreamFrame>& frames) {
  if (now < rest_until_) return;
  std::erase_if(streams_, [](const Stream& stream) { return stream.connection->closed(); });
  if (frames.empty()) return;
  const LocalTime start = local_now();
  for (Stream& stream : streams_) {
    for (const StreamFrame& frame : frames) {
      if (!stream.started && frame.opening) {
        stream.connection->stream(*frame.opening);
        stream.started = true;
      }
      if (stream.started) stream.connection->stream(frame.bytes);
    }
    stream.connection->advance();
  }
  frames.clear();
  // A write of several frames costs little more than a write of one. So a thread with many streams
  // rests as long as it worked, and sends what came meanwhile together.
  rest_until_ = start + std::min(2 * (local_now() - start), kLongestBatch);
}

void Streams::keep_admitted(const ViewerAccess& access, std::string_view feed) {
  for (const Stream& stream : streams_) {
    if (access.admits_until(stream.token, {&feed, 1}) == UtcTime{}) stream.connection->abort();
  }
}

void Streams::close_expired(UtcTime date) {
  for (const Stream& stream : streams_) {
    if (stream.until <= date) stream.connection->abort();
  }
}

}  // namespace lockstep
