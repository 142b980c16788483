#include <poll.h>

#include <utility>

#include "core/input/rtp_unwrapper.h"
#include "core/input/sender_lock.h"
#include "os/io/datagram_history.h"
#include "os/io/fec_receiver.h"
#include "os/io/readers.h"
#include "os/net/inheritance.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"
#include "os/net/udp_receiver.h"

namespace lockstep::io {
namespace {

/// A datagram whose stamp is in doubt may be as old as the last look at the socket. Without these
/// looks an encoder's silence would pass for a freeze.
constexpr Duration kLookEvery = 20ms;
constexpr Duration kReportEvery = 200ms;
/// The fastest feed takes longer to fill this than a stall of the feed's thread goes unnoticed.
constexpr int kLeastBufferToLend = 4 << 20;
/// About a millisecond's work, so that a flood of one input delays no other feed.
constexpr size_t kMostReadInTurn = 1024;

class UdpReader {
 public:
  UdpReader(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver)
      : silence_fails_after_(url.silence_fails_after),
        worker_(worker),
        place_(worker.locate(url)),
        socket_(open_socket(url, place_)),
        unwrapper_(deliver) {
    if (!url.fec) return;
    fec_.emplace(url, place_, worker, [this](Chunk chunk) { unwrapper_.add(std::move(chunk)); });
  }

  void run(LentSocket& lent) {
    report_state();
    raise_priority(Priority::kForwarding);
    lent.history = LentSocket::History::kBeingRead;
    replay_history();
    read(kMostReadInTurn);
    lent.history = LentSocket::History::kRead;
    LocalTime wake = next_wake();
    std::optional<LentSocket::Loan> loan;
    // FEC has sockets of its own, which must be read in step with this one.
    if (!fec_ && socket_.buffer_bytes() >= kLeastBufferToLend)
      loan.emplace(lent, [this] { return worker_.stopping() || read(kMostReadInTurn); });
    while (!worker_.stopping()) {
      if (lent.is_being_read(local_now())) {
        worker_.wait(local_now() + LentSocket::kLongestRest);
      } else {
        worker_.wait(wake, socket_.descriptor(), POLLIN);
        const std::lock_guard lock(lent.mutex());
        read(SIZE_MAX);
        wake = next_wake();
      }
      if (!worker_.stopping()) worker_.leave_if_moved();
    }
  }

 private:
  /// Returns false if it has left datagrams in the socket, beyond the first `most`.
  bool read(size_t most) {
    const LocalTime before_reading = local_now();
    for (size_t count = 1; const ReceivedDatagram* datagram = receiver_.next(); ++count) {
      if (is_history_wanted()) remember(socket_, *datagram);
      if (worker_.stopping()) {
        remember_rest();
        return true;
      }
      take(*datagram);
      if (count >= most && !receiver_.holds_more()) return false;
    }
    lock_.advance(before_reading);
    if (fec_) fec_->advance(local_now());
    unwrapper_.advance(before_reading);
    if (const auto warning = lock_.take_warning()) worker_.warn(*warning);
    if (before_reading >= next_report_) report_state();
    return true;
  }

  [[nodiscard]] LocalTime next_wake() {
    return std::min({lock_.next_wake(), unwrapper_.next_wake(), local_now() + kLookEvery,
                     fec_ ? fec_->decoder().next_wake() : kNever});
  }

  /// What has been taken from the socket must reach the next program.
  void remember_rest() {
    while (is_history_wanted() && receiver_.holds_more()) {
      if (const ReceivedDatagram* datagram = receiver_.next()) remember(socket_, *datagram);
    }
  }

  /// After an upgrade, the source finds its place in the feed by pictures that it has had before.
  void replay_history() {
    for (DatagramHistory history(socket_); const auto past = history.next();) {
      if (past->arrived + SenderLock::kSilence < settled_) {
        settled_ = past->arrived + SenderLock::kSilence;
        drops_ = past->drops;
      }
      if (fec_) fec_->replay_until(past->arrived);
      take(*past);
    }
    if (fec_) fec_->replay_until(kNever);
  }

  void report_state() {
    const LocalTime now = local_now();
    next_report_ = now + kReportEvery;
    if (now - heard_ > silence_fails_after_) {
      return worker_.report_failure("nothing has come within its timeout");
    }
    worker_.report_working("listening on " + place_.address.to_string() +
                           (fec_ ? fec_->describe() : ""));
  }

  void take(const ReceivedDatagram& datagram) {
    if (datagram.bytes.empty() || (place_.sender && datagram.from.ip != place_.sender->ip)) return;
    heard_ = datagram.arrived;
    if (std::exchange(drops_, datagram.drops) != datagram.drops) {
      lock_.note_loss();
      worker_.warn(kHostDrops);
    }
    if (fec_) fec_->decoder().note_sender(datagram.arrived, datagram.from);
    lock_.add(datagram.from, {.arrived = datagram.arrived,
                              .doubt = datagram.doubt,
                              .bytes{datagram.bytes.begin(), datagram.bytes.end()},
                              .under_way = datagram.arrived < settled_,
                              .may_hide_loss = true});
  }

  Duration silence_fails_after_;
  LocalTime heard_ = local_now();
  LocalTime next_report_ = kLongAgo;
  Worker& worker_;
  Place place_;
  UdpSocket socket_;
  UdpReceiver receiver_{socket_};
  LocalTime settled_ = local_now() + SenderLock::kSilence;
  std::uint32_t drops_ = 0;
  RtpUnwrapper unwrapper_;
  std::optional<FecReceiver> fec_;
  SenderLock lock_{[this](Chunk chunk) {
    fec_ ? fec_->decoder().add(std::move(chunk)) : unwrapper_.add(std::move(chunk));
  }};
};

}  // namespace

void read_udp(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver, LentSocket& lent) {
  UdpReader(url, worker, deliver).run(lent);
}

}  // namespace lockstep::io
