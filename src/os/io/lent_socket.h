#pragma once

// A paced encoder would wake its leg's thread for each datagram, and that thread would wake the
// feed's. But the feed's thread runs every 10 ms anyway, and the kernel stamps arrivals. So a leg
// lends it the socket, and listens itself only while nobody else reads.

#include <atomic>
#include <functional>
#include <mutex>

#include "core/base/time.h"
#include "os/net/inheriting_mutex.h"

namespace lockstep::io {

class LentSocket {
 public:
  /// The leg's thread finds out within twice this that the feed's has stalled.
  static constexpr Duration kLongestRest = 40ms;

  /// Lasts while the socket is open. `read` returns whether it has emptied the socket.
  class Loan {
   public:
    Loan(LentSocket& socket, std::function<bool()> read) : socket_(socket) {
      const std::lock_guard lock(socket_.mutex_);
      socket_.read_ = std::move(read);
    }
    ~Loan() {
      const std::lock_guard lock(socket_.mutex_);
      socket_.read_ = nullptr;
    }
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;

   private:
    LentSocket& socket_;
  };

  /// For the feed's thread, which it never blocks. Returns whether the leg's must be woken, since
  /// more has come than one turn should read.
  [[nodiscard]] bool read(LocalTime now) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || !read_ || now < flooded_at_ + kFloodedFor) return false;
    const bool is_emptied = read_();
    read_at_ = is_emptied ? now : kLongAgo;
    if (!is_emptied) flooded_at_ = now;
    return !is_emptied;
  }

  /// The leg's thread holds this whenever it touches what `read` does.
  [[nodiscard]] InheritingMutex& mutex() { return mutex_; }
  [[nodiscard]] bool is_being_read(LocalTime now) const {
    return now < read_at_.load() + kLongestRest;
  }

  /// How far the reader has come with what the last program kept of the socket's datagrams.
  enum class History : std::uint8_t { kUnread, kBeingRead, kRead };
  std::atomic<History> history = History::kUnread;

 private:
  /// Longer than from one keyframe to the next.
  static constexpr Duration kFloodedFor = 15s;

  InheritingMutex mutex_;
  std::function<bool()> read_;
  std::atomic<LocalTime> read_at_ = kLongAgo;
  LocalTime flooded_at_ = kLongAgo;
};

}  // namespace lockstep::io
