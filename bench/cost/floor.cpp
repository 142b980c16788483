#include "bench/cost/floor.h"

#include <netinet/udp.h>

#include <atomic>
#include <cstring>
#include <thread>

#include "core/base/random.h"
#include "core/crypto/cipher.h"
#include "os/net/os_clock.h"
#include "os/net/udp_receiver.h"

namespace lockstep::lab {
namespace {

constexpr size_t kDatagramBytes = 1200;
constexpr size_t kClearBytes = 8;
constexpr size_t kHeadBytes = 24;
constexpr size_t kRun = 53;
constexpr size_t kRepairsInRun = 4;
constexpr double kWire = 1.15;
constexpr size_t kCachedSymbols = 1024;
/// So few that they stay in the processor's cache until the kernel copies them.
constexpr size_t kRunsInCall = 4;
constexpr double kHeardEachSecond = 16;
constexpr size_t kHeardForEachAnswer = 8;
constexpr size_t kOrderBytes = 72;
constexpr size_t kAnswerBytes = 136;
constexpr size_t kOrdersAtOnce = 64;

/// It sends by itself, so that no change to the product's sender moves the floor.
class BareRelay {
 public:
  explicit BareRelay(const FloorPlan& plan)
      : card_(0, plan.segmenter),
        packets_each_second_(kWire * plan.mbps * 1e6 / 8 / (kDatagramBytes + 28)) {
    socket_.set_option(SOL_UDP, UDP_SEGMENT, kDatagramBytes);
    for (size_t index = 0; index < plan.children; ++index) {
      const SecretSeed key = digest_of(bytes_of(std::to_string(index)));
      children_.push_back({Cipher(key), Cipher(key), {card_.address_of(index), AF_INET}});
      auto& order = orders_.emplace_back();
      std::memcpy(order.data(), &index, sizeof index);
      children_.back().opener.seal(0, MutableBytes(order).subspan(kClearBytes));
    }
  }

  /// Returns how many seconds of one child's feed it has sent.
  double serve_until(LocalTime end) {
    double seconds = 0;
    double orders = 0;
    for (size_t first = 0; local_now() < end; first += kRun - kRepairsInRun) {
      for (Child& child : children_) {
        serve(child, first);
        seconds += kRun / packets_each_second_;
        if (seconds * kHeardEachSecond < orders + kOrdersAtOnce) continue;
        orders += kOrdersAtOnce;
        orders_owed_ += kOrdersAtOnce;
        hear();
      }
    }
    flush();
    if (static_cast<double>(heard_) < 0.9 * orders) throw std::runtime_error("the floor is deaf");
    return seconds;
  }

  /// The children's part, for another thread.
  void play_children(const std::stop_token& stop) {
    const Address relay = socket_.address();
    Random random(2);
    while (!stop.stop_requested()) {
      if (orders_owed_ > 0) {
        --orders_owed_;
        const size_t child = random.below(orders_.size());
        card_.send(child, relay, orders_[child]);
      }
      card_.discard();
    }
  }

 private:
  using Order = std::array<std::uint8_t, kOrderBytes>;
  struct Child {
    Cipher sealer;
    Cipher opener;
    SocketAddress address;
    std::uint64_t count = 0;
  };

  void serve(Child& child, size_t first) {
    const MutableBytes run = queue(child, kRun * kDatagramBytes);
    for (size_t place = 0; place < kRun; ++place) {
      const size_t slot =
          place < kRepairsInRun ? random_.below(kCachedSymbols) : (first + place) % kCachedSymbols;
      const MutableBytes datagram = run.subspan(place * kDatagramBytes, kDatagramBytes);
      const std::array<std::uint64_t, kHeadBytes / 8> head{++child.count, slot};
      std::memcpy(datagram.data(), head.data(), kHeadBytes);
      std::memcpy(&datagram[kHeadBytes], cache_[slot].data(), cache_[slot].size());
      child.sealer.seal(child.count, datagram.subspan(kClearBytes));
    }
  }

  void hear() {
    while (const ReceivedDatagram* order = receiver_.next()) {
      size_t index = 0;
      std::memcpy(&index, order->bytes.data(), sizeof index);
      Child& child = children_.at(index);
      if (child.opener.open(0, order->bytes.subspan(kClearBytes)) &&
          ++heard_ % kHeardForEachAnswer == 0) {
        child.sealer.seal(++child.count, queue(child, kAnswerBytes).subspan(kClearBytes));
      }
    }
  }

  MutableBytes queue(Child& to, size_t bytes) {
    if (used_ + bytes > out_.size() || queued_ == messages_.size()) flush();
    const MutableBytes room = MutableBytes(out_).subspan(used_, bytes);
    used_ += bytes;
    buffers_[queued_] = {.iov_base = room.data(), .iov_len = bytes};
    messages_[queued_].msg_hdr = {.msg_name = to.address.get(),
                                  .msg_namelen = to.address.size(),
                                  .msg_iov = &buffers_[queued_],
                                  .msg_iovlen = 1};
    ++queued_;
    return room;
  }

  void flush() {
    for (size_t done = 0; done < queued_;) {
      const int sent = sendmmsg(socket_.descriptor(), &messages_[done], queued_ - done, 0);
      if (sent < 0 && errno != EAGAIN) throw std::system_error(errno, std::generic_category());
      done += std::max(sent, 0);
    }
    used_ = queued_ = 0;
  }

  Card card_;
  double packets_each_second_;
  UdpSocket socket_{*Address::parse("127.0.0.1:7000")};
  UdpReceiver receiver_{socket_};
  Random random_{1};
  std::vector<Bytes> cache_{kCachedSymbols, Bytes(kDatagramBytes - kHeadBytes - kTagBytes, 1)};
  std::vector<Child> children_;
  std::vector<Order> orders_;
  std::atomic<size_t> orders_owed_ = 0;
  size_t heard_ = 0;
  Bytes out_ = Bytes((kRunsInCall * kRun * kDatagramBytes) + (kOrdersAtOnce * kAnswerBytes));
  size_t used_ = 0;
  std::array<iovec, kOrdersAtOnce> buffers_{};
  std::array<mmsghdr, kOrdersAtOnce> messages_{};
  size_t queued_ = 0;
};

}  // namespace

std::future<double> time_floor(const FloorPlan& plan) {
  return std::async(std::launch::async, [plan] {
    BareRelay relay(plan);
    sleep_until(plan.from);
    const std::jthread children([&](const std::stop_token& stop) { relay.play_children(stop); });

    cpu_set_t own{};
    CPU_SET(plan.core, &own);
    sched_setaffinity(0, sizeof own, &own);
    const Duration before = thread_time();
    const double seconds = relay.serve_until(plan.until);
    return to_seconds(thread_time() - before) / seconds;
  });
}

}  // namespace lockstep::lab
