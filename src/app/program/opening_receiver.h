#pragma once

// Reads a socket, on the host's thread or on one of its own that also opens the datagrams.
//
// That thread reads while the host is busy with the rest of its turn, and the host takes what it
// has read at the start of the next. It is used only while the host is short of time; see
// port_load.h. Only one of the two has the UdpReceiver at a time, so datagrams keep their order.

#include <poll.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <unordered_set>

#include "core/base/flat_map.h"
#include "core/link/opening.h"
#include "os/net/doorbell.h"
#include "os/net/spare_thread.h"
#include "os/net/udp_receiver.h"

namespace lockstep {

/// Only the host's thread may call it.
class OpeningReceiver {
 public:
  struct Arrival {
    /// Null if there is no more for now.
    const ReceivedDatagram* datagram = nullptr;
    KeySerial opened_by = KeySerial::kNone;
    /// Its bytes stay valid until begin_turn(), and not only until next().
    bool lasts = false;
  };
  /// As Links::lend_key.
  using Lender = std::function<std::optional<LentKey>(std::uint32_t index)>;

  /// `socket` must outlive this.
  explicit OpeningReceiver(const UdpSocket& socket);
  ~OpeningReceiver() { stop_thread(); }
  OpeningReceiver(const OpeningReceiver&) = delete;
  OpeningReceiver& operator=(const OpeningReceiver&) = delete;

  /// With terms, the thread reads from when it has started. Call it again until then.
  /// Returns whether it does.
  bool use_thread(const std::optional<SpareThread::Terms>& terms);
  /// Returns when the thread has ended, for good.
  void stop_thread();
  /// For how long the thread has worked since the last call.
  Duration take_thread_time() { return Duration(thread_time_.exchange(0)); }

  /// Takes back the memory of all that next() has given.
  void begin_turn();
  /// Call it until it has no datagram before waiting, and then no more until begin_turn().
  Arrival next(const Lender& lender);
  /// Appends what to wait for before calling next() again.
  void watch(std::vector<pollfd>& watched) const;
  /// Call it about once a second, so that no key outlasts its session by more.
  void forget_keys();

 private:
  struct Entry {
    ReceivedDatagram datagram;
    KeySerial opened_by = KeySerial::kNone;
  };
  struct Batch {
    static constexpr size_t kFullBytes = size_t{256} << 10U;
    static constexpr size_t kMostEntries = 256;
    using Memory = std::array<std::uint8_t, kFullBytes + 65'536>;

    std::unique_ptr<Memory> memory = std::make_unique_for_overwrite<Memory>();
    std::vector<Entry> entries;
  };
  using Keys = std::vector<std::pair<std::uint32_t, LentKey>>;

  /// Returns false if the thread has none ready.
  bool take_batch();
  void borrow_key(ByteView datagram, const Lender& lender);

  void work(Watchdog& watchdog);
  /// Returns false if that has emptied the socket.
  bool fill(Batch& batch);

  int socket_;
  UdpReceiver receiver_;

  // The host's.
  /// Oldest first. next() gives from the last.
  std::vector<std::unique_ptr<Batch>> taken_;
  std::span<const Entry> rest_;
  std::unordered_set<std::uint32_t> borrowed_;
  /// It has found that the thread reads no more, and has left nothing.
  bool has_receiver_ = true;

  std::mutex mutex_;
  std::condition_variable changed_;
  bool is_wanted_ = false;
  bool is_reading_ = false;
  bool is_stopping_ = false;
  bool has_rung_ = false;
  std::deque<std::unique_ptr<Batch>> ready_;
  /// The last is the likeliest to be in the cache.
  std::vector<std::unique_ptr<Batch>> spare_;
  Keys new_keys_;
  bool forgets_keys_ = false;

  // The thread's.
  FlatMap<std::uint32_t, LentKey> keys_;

  std::atomic<Duration::rep> thread_time_ = 0;
  /// Rung when there is a batch, or the thread has stopped reading.
  Doorbell doorbell_;
  SpareThread thread_{"receiver", std::bind_front(&OpeningReceiver::work, this)};
};

}  // namespace lockstep
