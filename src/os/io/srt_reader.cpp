#include <algorithm>
#include <array>
#include <vector>

#include "core/input/rtp_unwrapper.h"
#include "core/input/sender_lock.h"
#include "os/io/backlog.h"
#include "os/io/readers.h"
#include "os/io/srt_listener.h"
#include "os/net/os_clock.h"

namespace lockstep::io {
namespace {

/// An encoder that reconnects leaves its old connection behind for five seconds.
constexpr size_t kMostConnections = 8;
constexpr Duration kLongestWait = 20ms;
constexpr Duration kLookAtTailEvery = 1ms;
constexpr Duration kTailSlack = 100ms;
constexpr Duration kCallEvery = 100ms;
constexpr const char* kEnded = "the connection has ended";
constexpr std::uint32_t kSequenceMask = 0x7fffffff;

class SrtReader {
 public:
  SrtReader(Worker& worker, const ChunkHandler& deliver) : worker_(worker), unwrapper_(deliver) {}

  void add(SrtSocket socket) {
    if (connections_.size() == kMostConnections) {
      connections_.erase(std::ranges::min_element(connections_, {}, &Connection::heard));
    }
    poller_.add(socket.id(), SRT_EPOLL_IN);
    worker_.report_working("connected to " + socket.describe(SRTO_RCVLATENCY));
    const LocalTime now = local_now();
    const Duration latency = socket.latency(SRTO_RCVLATENCY);
    const LocalTime settled = now + latency + SenderLock::kSilence;
    const size_t payload_bytes = socket.payload_bytes();
    // An encoder that calls from a fixed port is a new sender each time.
    Address sender = socket.peer();
    while (std::ranges::count(connections_, sender, &Connection::sender) > 0) ++sender.port;
    connections_.push_back({.socket = std::move(socket),
                            .sender = sender,
                            .latency = latency,
                            .payload_bytes = payload_bytes,
                            .heard = now,
                            .settled = settled});
  }

  [[nodiscard]] bool connected() const {
    return !std::ranges::all_of(connections_, &Connection::has_ended);
  }
  /// Whether a connection that has ended still holds something.
  [[nodiscard]] bool has_tail() const {
    return std::ranges::any_of(connections_, &Connection::has_ended);
  }

  /// Waits a moment for something to happen, and reads all that there is.
  void read() {
    if (has_tail()) worker_.wait(local_now() + kLookAtTailEvery);
    poller_.wait(has_tail() ? 0ms : kLongestWait);
    const LocalTime before_reading = local_now();
    backlog_.note_awake(before_reading);
    for (auto connection = connections_.begin(); connection != connections_.end();) {
      connection->socket.tend(before_reading);
      if (read_all(*connection) || awaits_tail(*connection, before_reading)) {
        ++connection;
      } else {
        lock_.release(connection->sender);
        connection = connections_.erase(connection);
      }
    }
    lock_.advance(before_reading);
    unwrapper_.advance(before_reading);
    if (const auto warning = lock_.take_warning()) worker_.warn(*warning);
  }

 private:
  struct Connection {
    SrtSocket socket;
    /// The peer's address, unless another connection has that.
    Address sender;
    Duration latency{};
    size_t payload_bytes = 0;
    LocalTime heard{};
    /// A stream that was under way when the connection was made has shown by this time.
    LocalTime settled{};
    std::optional<std::uint32_t> next_sequence;
    LocalTime ended = kNever;

    [[nodiscard]] bool has_ended() const { return ended != kNever; }
  };

  /// When its sender hangs up, a connection holds a latency's worth of packets, which the sender
  /// knows to have arrived. libsrt gives each only when it is due, and no longer says when that is.
  bool awaits_tail(Connection& connection, LocalTime now) {
    if (!connection.has_ended()) {
      connection.ended = now;
      poller_.remove(connection.socket.id());
    }
    if (!connection.socket.holds_packets()) return false;
    if (now < connection.ended + connection.latency + kTailSlack) return true;
    worker_.warn("its sender hung up before a lost packet was repaired, so what followed is lost");
    return false;
  }

  /// Returns whether the connection is still there.
  bool read_all(Connection& connection) {
    std::array<char, SRT_LIVE_MAX_PLSIZE> buffer{};
    while (!worker_.stopping()) {
      SRT_MSGCTRL about = srt_msgctrl_default;
      const int size = srt_recvmsg2(connection.socket.id(), buffer.data(), buffer.size(), &about);
      if (size <= 0) return size < 0 && srt_getlasterror(nullptr) == SRT_EASYNCRCV;

      // When libsrt meant to release it, which keeps the sender's spacing.
      const Duration age = (srt_time_now() - about.srctime) * 1us;
      connection.heard = local_now() - (about.srctime != 0 && age > 0s ? age : 0s);
      // This numbers a split message's last packet, although the manual says its first. Message
      // numbers would not do, as a packet that FEC has rebuilt has none.
      const auto last = static_cast<std::uint32_t>(about.pktseq);
      const std::uint32_t first = (last - ((size - 1) / connection.payload_bytes)) & kSequenceMask;
      const size_t lost = (first - connection.next_sequence.value_or(first)) & kSequenceMask;
      connection.next_sequence = (last + 1) & kSequenceMask;
      // It gives no time for what is left in a connection that has broken, as one does in a freeze.
      const Duration doubt = about.srctime == 0 ? backlog_.doubt(local_now()) : 0s;
      lock_.add(connection.sender, {.arrived = connection.heard,
                                    .doubt = doubt,
                                    .bytes{buffer.begin(), buffer.begin() + size},
                                    .lost = lost,
                                    .under_way = connection.heard < connection.settled,
                                    .is_connected = true});
    }
    return true;
  }

  Worker& worker_;
  RtpUnwrapper unwrapper_;
  Backlog backlog_{local_now()};
  SenderLock lock_{[this](Chunk chunk) { unwrapper_.add(std::move(chunk)); }};
  SrtPoller poller_;
  std::vector<Connection> connections_;
};

/// Calls again while the last connection's tail plays out, so that neither costs the other.
void read_as_caller(const StreamUrl& url, Worker& worker, SrtReader& reader) {
  reader.add(SrtSocket::call(url, worker));
  LocalTime next_call = kLongAgo;
  while ((reader.connected() || reader.has_tail()) && !worker.stopping()) {
    reader.read();
    if (reader.connected() || !reader.has_tail() || local_now() < next_call) continue;
    worker.report_retry(kEnded);
    try {
      reader.add(SrtSocket::call(url, worker, [&reader] { reader.read(); }));
    } catch (const std::runtime_error&) {
      next_call = local_now() + kCallEvery;
    }
  }
  throw std::runtime_error(kEnded);
}

}  // namespace

void read_srt(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver) {
  SrtReader reader(worker, deliver);
  if (!url.listener) return read_as_caller(url, worker, reader);

  SrtListener listener(url, worker);
  while (!worker.stopping()) {
    if (!reader.connected()) listener.rest();
    listener.review();
    reader.read();
    while (std::optional<SrtSocket> caller = listener.accept()) reader.add(std::move(*caller));
  }
}

}  // namespace lockstep::io
