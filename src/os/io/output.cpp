#include "os/io/output.h"

#include <fmt/format.h>
#include <poll.h>

#include "core/egress/pacing.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"

namespace lockstep::io {
namespace {

constexpr size_t kMostQueuedBytes = 4 * kMaxFrameBytes;
constexpr Duration kTendEvery = 100ms;
constexpr Duration kBlockedAfter = 500ms;
/// The shortest usual queue, of 100 packets, lasts a gigabit card four times as long.
constexpr Duration kTryAgainAfter = 250us;

Duration patience_of(const StreamUrl& url) {
  // A recording is wanted whole and a pipe's reader may pause, but a decoder wants it on time.
  if (url.transport == Transport::kFile) return 5s;
  if (url.transport == Transport::kStandardStream) return 1s;
  // SRT's receiver counts its latency from the deadline, however late the frame was handed over.
  return url.transport == Transport::kSrt
             ? std::clamp<Duration>(url.latency / 2, kLatestWriteStart, 100ms)
             : kLatestWriteStart;
}

}  // namespace

Output::Output(StreamUrl url, EventSink& events)
    : url_(std::move(url)),
      is_udp_(url_.transport == Transport::kUdp || url_.transport == Transport::kRtp),
      patience_(patience_of(url_)),
      events_(events),
      worker_(Worker::Kind::kOutput, url_.name, events) {
  worker_.start([this] { run(); });
}

void Output::write(const FramePtr& frame, LocalTime due) {
  if (frame->bytes.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    const size_t sent = send_directly({frame.get(), 0, frame->bytes.size(), due});
    if (sent == frame->bytes.size()) {
      count_sent(*frame);
      return;
    }
    queue_.push_back({frame, due, sent});
    queued_bytes_ += frame->bytes.size();
    drop_stale(due);
  }
  worker_.wake();
}

size_t Output::send_directly(const Piece& piece) {
  if (idle_writer_ == nullptr || !queue_.empty()) return 0;
  try {
    return idle_writer_->send(piece);
  } catch (const std::system_error&) {
    return 0;  // The worker meets the same error, and deals with it.
  }
}

void Output::drop_stale(LocalTime now) {
  const auto is_stale = [&](const Queued& queued) {
    // A frame that has begun is finished, however late.
    return queued_bytes_ > kMostQueuedBytes || (queued.sent == 0 && queued.due + patience_ < now);
  };
  while (!queue_.empty() && is_stale(queue_.front())) {
    queued_bytes_ -= queue_.front().frame->bytes.size();
    count_dropped(*queue_.front().frame);
    queue_.pop_front();
  }
}

void Output::count_dropped(const Frame& frame) {
  note_delivery(deliveries_, frame, false);
  ++counts_.dropped_frames;
  if (skipped_.frames++ == 0) skipped_.first = frame.number;
  skipped_.first = std::min(skipped_.first, frame.number);
  skipped_.last = std::max(skipped_.last, frame.number);
}

void Output::report_skipped(const Skipped& skipped) {
  if (skipped.frames == 0) return;
  events_.report({Severity::kWarning,
                  "output_gap",
                  fmt::format("{}: skipped frames {} to {}, which it could not take in time",
                              url_.name, skipped.first, skipped.last),
                  {{"output", url_.name},
                   {"first", skipped.first},
                   {"last", skipped.last},
                   {"frames", skipped.frames}}});
}

void Output::count_sent(const Frame& frame) {
  note_delivery(deliveries_, frame, true);
  ++counts_.frames;
  counts_.bytes += frame.bytes.size();
}

OutputDeliveries Output::take_deliveries() {
  const std::lock_guard lock(mutex_);
  return {url_.name, std::exchange(deliveries_, {})};
}

OutputStatus Output::status() const {
  Worker::Health health = worker_.health();
  const std::lock_guard lock(mutex_);
  OutputStatus status = counts_;
  status.name = url_.name;
  status.working = health.working;
  status.detail = std::move(health.detail);
  return status;
}

void Output::run() {
  if (url_.transport != Transport::kFile) raise_priority(Priority::kPlayout);
  const std::unique_ptr<OutputWriter> writer = is_udp_ ? open_udp_writer(url_)
                                               : url_.transport == Transport::kSrt
                                                   ? open_srt_writer(url_, worker_)
                                                   : open_file_writer(url_);
  // After a failure only a frame that goes out shows that it works.
  if (worker_.health().detail == Worker::Health{}.detail || url_.transport == Transport::kSrt) {
    worker_.report_working(writer->describe());
  }
  serve(*writer);
}

void Output::serve(OutputWriter& writer) {
  blocked_since_ = kNever;
  while (const std::optional<Queued> queued = take_next(writer)) {
    bool sent = false;
    try {
      sent = send_frame(writer, *queued);
    } catch (const std::exception&) {
      const std::lock_guard lock(mutex_);
      count_dropped(*queued->frame);
      throw;
    }
    if (sent && !worker_.health().working) worker_.report_working(writer.describe());
    const std::lock_guard lock(mutex_);
    sent ? count_sent(*queued->frame) : count_dropped(*queued->frame);
  }
}

std::optional<Output::Queued> Output::take_next(OutputWriter& writer) {
  while (true) {
    writer.tend();
    const bool stopping = worker_.stopping();
    const bool working = worker_.health().working;
    std::unique_lock lock(mutex_);
    idle_writer_ = nullptr;
    drop_stale(local_now());
    // An output that has failed has said so, and sums up what it missed once it works again.
    const Skipped skipped = working ? std::exchange(skipped_, {}) : Skipped{};
    std::optional<Queued> next;
    if (!queue_.empty()) {
      next = std::move(queue_.front());
      queue_.pop_front();
      queued_bytes_ -= next->frame->bytes.size();
    } else if (is_udp_ && !url_.paced && working && !stopping) {
      idle_writer_ = &writer;
    }
    lock.unlock();
    report_skipped(skipped);
    if (next || stopping) return next;
    worker_.wait(url_.transport == Transport::kSrt ? local_now() + kTendEvery : kNever);
  }
}

bool Output::send_frame(OutputWriter& writer, const Queued& queued) {
  const Frame& frame = *queued.frame;
  const Cuts cuts = url_.transport == Transport::kRtp ? Cuts::kEven : Cuts::kBeforeEachPcr;
  for (size_t offset = queued.sent; offset < frame.bytes.size();) {
    const Slice slice = url_.paced ? paced_slice(frame, offset, url_.datagram_bytes, cuts)
                                   : Slice{.bytes = frame.bytes.size() - offset};
    const LocalTime due = queued.due + slice.delay;
    // Once the next frame is due, the rest of this one must make way.
    while (url_.paced && local_now() < due && !frame_waiting()) worker_.wait(due);
    for (const size_t end = offset + slice.bytes; offset < end;) {
      offset += writer.send({&frame, offset, end - offset, due});
      if (offset == end) break;
      wait_for_room(writer);
      if (offset == 0 && local_now() > queued.due + patience_) return false;
    }
    blocked_since_ = kNever;
  }
  return true;
}

bool Output::frame_waiting() const {
  const std::lock_guard lock(mutex_);
  return !queue_.empty();
}

void Output::wait_for_room(const OutputWriter& writer) {
  const LocalTime now = local_now();
  blocked_since_ = std::min(blocked_since_, now);
  if (now - blocked_since_ >= kBlockedAfter) {
    if (worker_.stopping()) throw std::runtime_error("it is blocked");
    worker_.report_failure("it is blocked, as its reader or its link does not keep up");
  }
  const int descriptor = writer.descriptor();
  worker_.wait(now + (descriptor < 0 ? kTryAgainAfter : kTendEvery), descriptor, POLLOUT);
}

}  // namespace lockstep::io
