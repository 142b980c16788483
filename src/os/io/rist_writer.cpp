// Writes RIST. Each packet bears the time at which it was due, so a receiver releases it its buffer
// after that, however late it left.

#include <fmt/format.h>

#include <algorithm>

#include "os/io/rist_link.h"
#include "os/io/writer.h"
#include "os/net/os_clock.h"

namespace lockstep::io {
namespace {

class RistWriter : public OutputWriter, RistLink::Reader {
 public:
  RistWriter(const StreamUrl& url, Worker& worker, std::optional<rist::SentFlow>& flow)
      : datagram_bytes_(url.datagram_bytes),
        buffer_(url.latency),
        worker_(worker),
        link_(url, worker, flow ? std::optional(flow->id()) : std::nullopt),
        flow_(flow ? *flow : flow.emplace(link_.id(), url.latency, url.rist_kbps)),
        is_group_(!url.listener && !link_.is_caller()) {
    flow_.set_limits(url.latency, url.rist_kbps);
  }

  // Also while nobody answers, since some receivers answer only once they have packets.
  size_t send(const Piece& piece) override {
    const LocalTime now = local_now();
    due_ = std::max(due_, std::min(piece.due, now));
    const auto to_all = [this](ByteView packet) { return link_.send_to_all(packet); };
    ByteView rest = piece.bytes;
    while (!rest.empty()) {
      const ByteView payload = rest.first(std::min(rest.size(), datagram_bytes_));
      if (!flow_.add(now, due_, payload, to_all)) break;
      rest = rest.subspan(payload.size());
    }
    return piece.bytes.size() - rest.size();
  }

  void tend() override {
    link_.read(*this);
    link_.keep_up({.clock = rist::Report::Clock{utc_now(), rist::stamp_of(local_now())}});
    if (!link_.report_if_unanswered()) worker_.report_working(describe());
  }

  [[nodiscard]] int descriptor() const override { return link_.sending_descriptor(); }
  [[nodiscard]] int incoming() const override { return link_.descriptor(); }

  /// As with SRT, a listener may have no receivers, but a caller without one has failed.
  [[nodiscard]] bool is_heard() const override {
    return !link_.is_caller() || !link_.peers().empty();
  }

  [[nodiscard]] std::optional<LocalTime> heard_at() const override {
    std::optional<LocalTime> heard = is_group_ ? std::optional(kNever) : std::nullopt;
    for (const auto& [address, peer] : link_.peers())
      heard = std::max(heard, std::optional(peer.heard));
    return heard;
  }

  /// RIST does not tell a sender its receiver's buffer, so this takes the URL's word for it.
  [[nodiscard]] Duration stamp_holds_for() const override { return buffer_; }

  [[nodiscard]] std::string describe() const override {
    std::vector<std::string> receivers;
    for (const auto& [address, peer] : link_.peers()) receivers.push_back(address.to_string());
    if (receivers.empty()) return link_.describe();
    return fmt::format("sending to a receiver at {}", fmt::join(receivers, ", and at "));
  }

 private:
  void on_report(const RistLink::Peer& peer, const rist::Report& report) override {
    flow_.repair(local_now(), report.lacking,
                 [&](ByteView packet) { return link_.send(peer, packet); });
  }

  size_t datagram_bytes_;
  Duration buffer_;
  Worker& worker_;
  RistLink link_;
  rist::SentFlow& flow_;
  bool is_group_;
  LocalTime due_ = kLongAgo;
};

}  // namespace

std::unique_ptr<OutputWriter> open_rist_writer(const StreamUrl& url, Worker& worker,
                                               std::optional<rist::SentFlow>& flow) {
  return std::make_unique<RistWriter>(url, worker, flow);
}

}  // namespace lockstep::io
