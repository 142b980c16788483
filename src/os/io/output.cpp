#include "os/io/output.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>

#include "core/egress/pacing.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"

namespace lockstep::io {
namespace {

constexpr size_t kMostQueuedBytes = 4 * kMaxFrameBytes;
constexpr Duration kTendEvery = 20ms;
constexpr Duration kBlockedAfter = 500ms;
/// The shortest usual queue, of 100 packets, lasts a gigabit card four times as long.
constexpr Duration kTryAgainAfter = 250us;
/// From handing a frame to libsrt or librist until its packets have left.
constexpr Duration kLibraryTakes = 3ms;

bool is_udp(const StreamUrl& url) {
  return url.transport == Transport::kUdp || url.transport == Transport::kRtp;
}

bool has_connection(const StreamUrl& url) {
  return url.transport == Transport::kSrt || url.transport == Transport::kRist;
}

bool is_timed_by_write(const StreamUrl& url) {
  return is_udp(url) || url.transport == Transport::kStandardStream;
}

Duration patience_of(const StreamUrl& url) {
  // A recording is wanted whole and a pipe's reader may pause, but a decoder wants it on time.
  if (url.transport == Transport::kFile) return 5s;
  return url.transport == Transport::kStandardStream ? 1s : kLatestWriteStart;
}

}  // namespace

Output::Output(StreamUrl url, EventSink& events)
    : url_(std::move(url)),
      events_(events),
      patience_(patience_of(url_)),
      worker_(Worker::Kind::kOutput, url_.name, events) {
  worker_.start([this] { run(); });
}

void Output::write(const Release& release) {
  if (release.frame->bytes.empty()) return;
  std::unique_lock lock(mutex_);
  const bool has_work =
      release.shift == url_.shift() ? take(release) : check_was_taken_early(release);
  lock.unlock();
  if (has_work) worker_.wake();
}

bool Output::take(const Release& release) {
  const auto& [frame, due, shift, is_late] = release;
  if (shift < 0s) {
    taken_early_.push_back(frame->number);
    if (taken_early_.size() > kMaxUnreadDeliveries) taken_early_.pop_front();
  }
  if (is_late && is_timed_by_write(url_)) {
    // Without a shift, the edge's own gap says it.
    if (shift != 0s) count_dropped(*frame);
    return shift != 0s;
  }
  const size_t sent = send_directly({frame.get(), 0, frame->bytes.size(), due});
  if (sent == frame->bytes.size()) {
    count_sent(*frame);
    return false;
  }
  queue_.push_back({frame, due, sent});
  queued_bytes_ += frame->bytes.size();
  drop_stale(local_now());
  return true;
}

// A frame can come in time for its deadline and yet too late for an output that leaves before it.
bool Output::check_was_taken_early(const Release& at_deadline) {
  if (at_deadline.shift != 0s || url_.shift() > 0s) return false;
  const FrameNumber number = at_deadline.frame->number;
  const bool was_taken = std::ranges::find(taken_early_, number) != taken_early_.end();
  std::erase_if(taken_early_, [number](FrameNumber taken) { return taken <= number; });
  first_deadline_ = first_deadline_.value_or(at_deadline.due);
  if (was_taken || at_deadline.due + url_.shift() <= *first_deadline_) return false;
  count_dropped(*at_deadline.frame);
  return true;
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

std::unique_ptr<OutputWriter> Output::open() {
  if (url_.transport == Transport::kSrt) return open_srt_writer(url_, worker_);
  if (url_.transport == Transport::kRist) return open_rist_writer(url_, worker_);
  return is_udp(url_) ? open_udp_writer(url_) : open_file_writer(url_);
}

void Output::run() {
  if (has_connection(url_)) {
    // The library's own threads do the sending, and hold locks that this one needs.
    raise_priority(Priority::kForwarding, Inherited::kYes);
  } else if (url_.transport != Transport::kFile) {
    raise_priority(Priority::kPlayout);
  }
  const bool is_first_try = worker_.health().detail == Worker::Health{}.detail;
  if (is_first_try && !url_.caution.empty()) worker_.warn(url_.caution);
  const std::unique_ptr<OutputWriter> writer = open();
  // After a failure, only a connection or a frame that goes out shows that it works.
  if (is_first_try && !has_connection(url_)) worker_.report_working(writer->describe());
  serve(*writer);
}

void Output::tend(OutputWriter& writer) {
  // Not for each frame: an encoder can send hundreds at once, and they are all due together.
  if (!has_connection(url_) || local_now() < next_tending_) return;
  next_tending_ = local_now() + kTendEvery;
  writer.tend();
  const std::lock_guard lock(mutex_);
  patience_ = std::max(writer.stamp_holds_for() - kLibraryTakes, kLatestWriteStart);
}

void Output::serve(OutputWriter& writer) {
  blocked_since_ = kNever;
  next_tending_ = kLongAgo;
  while (const std::optional<Queued> queued = take_next(writer)) {
    bool sent = false;
    try {
      sent = writer.can_deliver() && send_frame(writer, *queued);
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
    tend(writer);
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
    } else if (is_udp(url_) && !url_.paced && working && !stopping) {
      idle_writer_ = &writer;
    }
    lock.unlock();
    report_skipped(skipped);
    if (next || stopping) return next;
    worker_.wait(has_connection(url_) ? next_tending_ : kNever);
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
  worker_.wait(now + (descriptor < 0 ? kTryAgainAfter : kBlockedAfter / 5), descriptor, POLLOUT);
}

}  // namespace lockstep::io
