// Writes RIST. librist connects, resends and calls again on its own threads. Each packet bears the
// time at which it was due, so a receiver releases it its buffer after that, however late it left.

#include <algorithm>

#include "os/io/rist_link.h"
#include "os/io/writer.h"
#include "os/net/os_clock.h"

namespace lockstep::io {
namespace {

/// librist's own stamps: CLOCK_MONOTONIC as an NTP time, in seconds and 32 bits of fraction.
std::uint64_t stamp_of(Duration ago) {
  constexpr std::uint64_t kNtpSecondsAt1970 = 2'208'988'800;
  const Duration time = std::chrono::steady_clock::now().time_since_epoch() - ago;
  const auto fraction = static_cast<std::uint64_t>((time % 1s).count());
  return ((kNtpSecondsAt1970 + (time / 1s)) << 32U) + ((fraction << 32U) / Duration{1s}.count());
}

class RistWriter : public OutputWriter {
 public:
  RistWriter(const StreamUrl& url, Worker& worker)
      : url_(url), worker_(worker), link_(url, RistLink::Role::kSender) {}

  size_t send(const Piece& piece) override {
    stamp_ = std::max(stamp_, stamp_of(std::max(local_now() - piece.due, Duration{})));
    for (ByteView rest = piece.bytes(); !rest.empty();) {
      const size_t size = std::min(rest.size(), url_.datagram_bytes);
      const rist_data_block block{.payload = rest.data(), .payload_len = size, .ts_ntp = stamp_};
      if (rist_sender_data_write(link_.context(), &block) < 0) {
        throw std::runtime_error("librist refuses the packets");
      }
      rest = rest.subspan(size);
    }
    return piece.size;
  }

  void tend() override {
    link_.pass_on_complaints(worker_);
    if (can_deliver()) {
      worker_.report_working(describe());
    } else if (local_now() > opened_at_ + kAnswersWithin) {
      worker_.report_failure(link_.describe() + ", which does not answer; check its address, " +
                             "profile and secret");
    }
  }

  /// As with SRT, a listener may have no receivers, but a caller without one has failed.
  [[nodiscard]] bool can_deliver() const override { return url_.listener || link_.connected(); }

  /// RIST does not tell a sender its receiver's buffer, so this takes the URL's word for it.
  [[nodiscard]] Duration stamp_holds_for() const override { return url_.latency; }

  [[nodiscard]] std::string describe() const override {
    return link_.connected() ? "sending to a receiver" : link_.describe();
  }

 private:
  static constexpr Duration kAnswersWithin = 1s;

  StreamUrl url_;
  Worker& worker_;
  RistLink link_;
  LocalTime opened_at_ = local_now();
  std::uint64_t stamp_ = 0;
};

}  // namespace

std::unique_ptr<OutputWriter> open_rist_writer(const StreamUrl& url, Worker& worker) {
  return std::make_unique<RistWriter>(url, worker);
}

}  // namespace lockstep::io
