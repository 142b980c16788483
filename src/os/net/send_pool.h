#pragma once

#include <atomic>
#include <deque>
#include <thread>

#include "core/base/time.h"
#include "os/net/udp_sender.h"

namespace lockstep {

/// A UdpSender that takes more cores when it needs them. The kernel's work on each packet is most
/// of what a busy relay does, so that alone is handed out: while the caller fills one lane, threads
/// send the lanes that it has filled. All of them have finished when flush() returns.
class SendPool {
 public:
  /// `socket` must outlive this. With one lane there are no threads.
  SendPool(const UdpSocket& socket, size_t lanes, bool realtime);

  // As in UdpSender.
  MutableBytes add(const Address& to, size_t size, const Origin& from = {});
  void flush();
  [[nodiscard]] bool blocked() const;
  SendFailures take_failures();

  /// Decides from the time spent sending since the last call whether threads are worth their
  /// wake-ups. Call it a few times a second, after flush().
  void review(LocalTime now);
  void set_spreading(bool spreading) { spreading_ = spreading && lanes_.size() > 1; }

 private:
  class Lane {
   public:
    Lane(const UdpSocket& socket, bool realtime) : sender_(socket), realtime_(realtime) {}
    ~Lane();

    /// Waits until the lane's thread has let go of it.
    UdpSender& sender();
    [[nodiscard]] bool blocked() const { return sender_.blocked(); }
    void flush_aside();

   private:
    enum State : int { kIdle, kSending, kClosed };

    void work();

    UdpSender sender_;
    bool realtime_;
    std::atomic<State> state_ = kIdle;
    std::jthread thread_;
  };

  std::deque<Lane> lanes_;
  size_t filling_ = 0;
  UdpSender* sender_;
  Address last_to_;
  bool spreading_ = false;
  LocalTime reviewed_at_ = kLongAgo;
};

}  // namespace lockstep
