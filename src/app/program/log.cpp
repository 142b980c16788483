#include "app/program/log.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>

#include "app/program/log_format.h"
#include "app/program/log_queue.h"
#include "os/net/doorbell.h"
#include "os/net/inheriting_mutex.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

void write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(descriptor, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd writable{.fd = descriptor, .events = POLLOUT};
      poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

bool rings_within(const Doorbell& bell, Duration patience) {
  pollfd rung{.fd = bell.fd(), .events = POLLIN};
  const timespec timeout = to_timespec(std::clamp<Duration>(patience, 0s, 1h));
  if (ppoll(&rung, 1, &timeout, nullptr) <= 0) return false;
  bell.clear();
  return true;
}

}  // namespace

class Log::State {
 public:
  void report(Event event) {
    const std::scoped_lock lock(mutex_);
    if (queue_.push(local_now(), {utc_now(), std::move(event)})) changed_.ring();
  }

  void write_until_closed(const LineWriter& write_line, bool as_text) {
    const auto format = as_text ? format_text : format_json;
    std::unique_lock lock(mutex_);
    while (true) {
      if (const auto entry = queue_.pop(closing_ ? kNever : local_now())) {
        lock.unlock();
        // A write for each line keeps it whole in a pipe that several nodes share.
        write_line(format(*entry));
        lock.lock();
      } else if (closing_) {
        break;
      } else {
        const LocalTime wake = queue_.next_wake();
        lock.unlock();
        rings_within(changed_, wake - local_now());
        lock.lock();
      }
    }
    closed_.ring();
  }

  bool close() {
    std::unique_lock lock(mutex_);
    closing_ = true;
    lock.unlock();
    changed_.ring();
    return rings_within(closed_, 1s);
  }

 private:
  // The playout threads log too, and a condition variable has locks that lend no priority.
  InheritingMutex mutex_;
  Doorbell changed_;
  Doorbell closed_;
  LogQueue queue_;
  bool closing_ = false;
};

Log::Log(int descriptor) : Log(std::bind_front(write_all, descriptor), isatty(descriptor) == 1) {}

Log::Log(LineWriter write, bool as_text)
    : state_(std::make_shared<State>()),
      thread_(&State::write_until_closed, state_, std::move(write), as_text) {}

void Log::copy_to(LineWriter write) { copy_.reset(new Log(std::move(write), /*as_text=*/true)); }

Log::~Log() {
  if (state_->close()) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

void Log::report(Event event) {
  if (copy_) copy_->state_->report(event);
  state_->report(std::move(event));
}

void Log::end_process(int code) {
  state_->close();
  if (copy_) copy_->state_->close();
  thread_.detach();
  _exit(code);
}

}  // namespace lockstep
