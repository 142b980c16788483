#include "app/program/log.h"

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "app/program/log_format.h"
#include "app/program/log_queue.h"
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

}  // namespace

class Log::State {
 public:
  void report(Event event) {
    const std::scoped_lock lock(mutex_);
    if (queue_.push(local_now(), {utc_now(), std::move(event)})) changed_.notify_all();
  }

  void write_until_closed(int descriptor) {
    const auto format = isatty(descriptor) == 1 ? format_text : format_json;
    std::unique_lock lock(mutex_);
    while (true) {
      if (const auto entry = queue_.pop(closing_ ? kNever : local_now())) {
        lock.unlock();
        // A write for each line keeps it whole in a pipe that several nodes share.
        write_all(descriptor, format(*entry));
        lock.lock();
      } else if (closing_) {
        break;
      } else {
        changed_.wait_for(lock, std::min<Duration>(queue_.next_wake() - local_now(), 1h));
      }
    }
    closed_ = true;
    changed_.notify_all();
  }

  bool close() {
    std::unique_lock lock(mutex_);
    closing_ = true;
    changed_.notify_all();
    return changed_.wait_for(lock, 1s, [this] { return closed_; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  LogQueue queue_;
  bool closing_ = false;
  bool closed_ = false;
};

Log::Log(int descriptor)
    : state_(std::make_shared<State>()),
      thread_([state = state_, descriptor] { state->write_until_closed(descriptor); }) {}

Log::~Log() {
  if (state_->close()) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

void Log::report(Event event) { state_->report(std::move(event)); }

}  // namespace lockstep
