// Writes RIST. Each packet bears the time at which it was due, so a receiver releases it its buffer
// after that, however late it left.

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "os/io/rist_link.h"
#include "os/io/writer.h"
#include "os/net/os_clock.h"
#include "os/rist/receipts.h"

namespace lockstep::io {
namespace {

constexpr Duration kDeafAfter = 3s;
constexpr Duration kPause = 1s;

class RistWriter : public OutputWriter, RistLink::Owner {
 public:
  RistWriter(const StreamUrl& url, Worker& worker, std::optional<rist::SentFlow>& flow)
      : datagram_bytes_(url.datagram_bytes),
        buffer_(url.latency),
        worker_(worker),
        link_(url, worker, *this, flow ? &*flow : nullptr),
        flow_(flow ? *flow : flow.emplace(link_.id(), url.latency, url.rist)) {
    flow_.set_limits(url.latency, url.rist);
  }

  // Also while nobody answers, since some receivers answer only once they have packets.
  size_t send(const Piece& piece) override {
    const LocalTime now = local_now();
    if (now > std::exchange(sent_at_, now) + kPause) sending_since_ = now;
    due_ = std::max(due_, std::min(piece.due, now));
    const auto to_all = [this](ByteView packet) {
      largest_packet_ = std::max(largest_packet_, packet.size());
      return link_.send_to_all(packet);
    };
    ByteView rest = piece.bytes;
    while (!rest.empty()) {
      const ByteView payload = rest.first(std::min(rest.size(), datagram_bytes_));
      if (!flow_.add(now, due_, payload, to_all)) break;
      last_mile_.sent += link_.peers().size();
      rest = rest.subspan(payload.size());
    }
    return piece.bytes.size() - rest.size();
  }

  void tend() override {
    link_.read();
    flow_.set_origin(link_.origin());
    link_.keep_up();
    if (!link_.report_if_unanswered()) worker_.report_working(describe());
  }

  [[nodiscard]] int descriptor() const override { return link_.sending_descriptor(); }
  [[nodiscard]] int incoming() const override { return link_.descriptor(); }

  /// As with SRT, a listener may have no receivers, but a caller without one has failed.
  [[nodiscard]] bool is_heard() const override {
    return !link_.is_caller() || !link_.peers().empty();
  }

  std::vector<Connection> take_connections() override {
    if (is_group()) return {Connection{}};
    std::erase_if(receivers_,
                  [this](const auto& one) { return !link_.peers().contains(one.first); });
    std::vector<Connection> all;
    for (const auto& [address, peer] : link_.peers())
      all.push_back(receipts_of(peer).take(local_now(), due_ + buffer_));
    return all;
  }

  LastMile take_last_mile() override {
    for (const auto& [address, peer] : link_.peers()) last_mile_.add({peer.round_trip});
    return std::exchange(last_mile_, {});
  }

  /// RIST does not tell a sender its receiver's buffer, so this takes the URL's word for it.
  [[nodiscard]] Duration stamp_holds_for() const override { return buffer_; }

  [[nodiscard]] std::string describe() const override {
    if (is_group() && link_.peers().size() > 1) {
      return fmt::format("sending to {} receivers in its group", link_.peers().size());
    }
    std::vector<std::string> receivers;
    for (const auto& [address, peer] : link_.peers()) receivers.push_back(address.to_string());
    if (receivers.empty()) return link_.describe();
    return fmt::format("sending to a receiver at {}", fmt::join(receivers, ", and at "));
  }

 private:
  [[nodiscard]] bool is_group() const { return link_.is_group(); }

  rist::Receipts& receipts_of(const RistLink::Peer& peer) {
    return receivers_.try_emplace(peer.address, peer.joined).first->second;
  }

  void on_packet(const ReceivedDatagram& datagram, const RtpPacket& /*packet*/) override {
    worker_.warn(
        fmt::format("ignoring {}, which sends a feed to this output", datagram.from.to_string()));
  }

  void on_report(const RistLink::Peer& peer, const rist::Report& report) override {
    const LocalTime now = local_now();
    // Some receivers give no proof while there is no feed.
    const LocalTime unproved_since =
        std::max({peer.joined, peer.hearing.proved_at(), sending_since_});
    if (!is_group() && now < sent_at_ + kPause && sent_at_ > unproved_since + kDeafAfter) {
      worker_.warn(fmt::format(
          "{} answers, but the feed does not reach it; check the way there, or lower pkt_size",
          peer.address.to_string()));
    }
    // Another sender may share the group.
    if (is_group() && (report.flow & ~rist::kRepairBit) != flow_.id()) return;
    if (!is_group()) {
      receipts_of(peer).add(peer.heard, peer.hearing.proved_at(), flow_.sent_at(report.lacking),
                            buffer_);
    }
    const rist::SentFlow::Asker asker{.id = is_group() ? 0 : std::hash<Address>()(peer.address),
                                      .round_trip = peer.round_trip.value_or(0s)};
    for (const rist::Report::Run& run : report.lacking) last_mile_.reported_lost += run.count;
    flow_.repair(now, asker, report.lacking, [&](ByteView packet) {
      const bool has_left = link_.send(peer, packet);
      last_mile_.resent += has_left ? 1 : 0;
      return has_left;
    });
  }

  rist::Report report_for(const RistLink::Peer* peer) override {
    const LocalTime now = local_now();
    const bool is_padded = peer != nullptr && peer->hearing.wants_padded_echo(now);
    rist::Report report = link_.signed_report(
        {.clock = flow_.clock(now, utc_now()),
         .echo_request = rist::Report::Echo{link_.id(), rist::Hearing::echo_time(now, is_padded)}});
    if (is_padded) {
      const size_t bytes = rist::write_report(report).size();
      report.echo_request->padding.resize((std::max(largest_packet_, bytes) - bytes) / 4 * 4);
    }
    return report;
  }

  size_t datagram_bytes_;
  Duration buffer_;
  Worker& worker_;
  RistLink link_;
  rist::SentFlow& flow_;
  size_t largest_packet_ = 0;
  LastMile last_mile_;
  std::map<Address, rist::Receipts> receivers_;
  LocalTime due_ = kLongAgo;
  LocalTime sent_at_ = kLongAgo;
  LocalTime sending_since_ = kLongAgo;
};

}  // namespace

std::unique_ptr<OutputWriter> open_rist_writer(const StreamUrl& url, Worker& worker,
                                               std::optional<rist::SentFlow>& flow) {
  return std::make_unique<RistWriter>(url, worker, flow);
}

}  // namespace lockstep::io
