#pragma once

// Seals a socket's datagrams and sends them, on the host's thread or on one of its own.
//
// The host's thread numbers each datagram and lays it out in a batch. A batch that another thread
// sends has to cross between processors, which costs cycles and a waking. So the thread is used
// only while the host is short of time; see port_load.h.
//
// The keys' contexts and the UdpSender belong to the thread while any batch is queued, and to the
// host while none is. So batches leave in order, and no context seals on two threads at once.

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "core/crypto/cipher.h"
#include "os/net/doorbell.h"
#include "os/net/spare_thread.h"
#include "os/net/udp_sender.h"

namespace lockstep {

/// Only the host's thread may call it.
class SealingSender {
 public:
  /// `socket` must outlive this.
  explicit SealingSender(const UdpSocket& socket) : sender_(socket) {}
  ~SealingSender() { stop_thread(); }
  SealingSender(const SealingSender&) = delete;
  SealingSender& operator=(const SealingSender&) = delete;

  /// With terms, batches go to the thread from when it has started. Call it again until then.
  /// Returns whether they do.
  bool use_thread(const std::optional<SpareThread::Terms>& terms) {
    return uses_thread_ = terms && thread_.start(*terms);
  }
  /// Returns when the thread has sent all that it was given, and has ended for good.
  void stop_thread();
  /// For how long the thread has worked since the last call.
  Duration take_thread_time() { return Duration(thread_time_.exchange(0)); }

  // As UdpSender's, but that add() and flush() wait for a thread that has fallen behind.
  MutableBytes add(const Address& to, size_t size, const Origin& from, size_t most);
  void end_run() { open_->datagrams.end_run(); }
  void flush();
  void watch(std::vector<pollfd>& watched) const;
  [[nodiscard]] bool is_full(const Address& to, const Origin& from) const;
  /// While it is false, so is every is_full().
  [[nodiscard]] bool is_any_full() const { return is_any_full_; }
  SendFailures take_failures();

  /// As DatagramSink's, for what the last add() gave. The batch keeps the key.
  void seal(const Cipher& key, MutableBytes datagrams, size_t size);

 private:
  struct Unsealed {
    Cipher key;
    MutableBytes datagrams;
    size_t size = 0;
  };
  struct Batch {
    DatagramBatch datagrams;
    std::vector<Unsealed> unsealed;
    /// It came from flush(), so what waits for room is tried again.
    bool is_flush = false;
    LocalTime queued_at{};

    void clear();
  };

  /// Sends the open batch, or queues it and opens another.
  void dispatch(bool is_flush);
  /// These two are for whoever has the UdpSender. The second needs the lock.
  void send(Batch& batch);
  void note_outcome();
  void work(Watchdog& watchdog);

  UdpSender sender_;
  std::unique_ptr<Batch> open_ = std::make_unique<Batch>();
  /// The last is the likeliest to be in the cache.
  std::vector<std::unique_ptr<Batch>> spare_;
  bool uses_thread_ = false;

  mutable std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_sent_;
  /// The first stays here while it is being sent.
  std::deque<std::unique_ptr<Batch>> queued_;
  std::vector<std::unique_ptr<Batch>> sent_;
  std::vector<UdpSender::Way> full_;
  SendFailures failures_;
  bool is_stopping_ = false;
  bool has_rung_ = false;

  std::atomic<bool> is_any_full_ = false;
  std::atomic<Duration::rep> thread_time_ = 0;
  /// Rung when the thread has finished, and has left datagrams waiting for room.
  Doorbell doorbell_;
  SpareThread thread_{"sender", std::bind_front(&SealingSender::work, this)};
};

}  // namespace lockstep
