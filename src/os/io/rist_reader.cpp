// Reads RIST. Each sender's flow is repaired by itself; what stays lost shows in its chunks.

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <map>
#include <utility>

#include "core/input/rtp_unwrapper.h"
#include "core/input/sender_lock.h"
#include "os/io/readers.h"
#include "os/io/rist_link.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"
#include "os/rist/received_flow.h"

namespace lockstep::io {
namespace {

constexpr size_t kMostFlows = 8;
/// As for UDP: without these looks, an encoder's silence would pass for a freeze.
constexpr Duration kLookEvery = 20ms;
/// Packets are released this much late at most, and bear their exact times.
constexpr Duration kWakeGrid = 1ms;
/// GStreamer's first report may come five seconds after its first packet.
constexpr Duration kFirstReportWithin = 6s;

class RistReader : public RistLink::Owner {
 public:
  RistReader(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver)
      : buffer_(url.latency),
        tuning_(url.rist),
        worker_(worker),
        link_(url, worker, *this),
        unwrapper_(deliver) {}

  void run() {
    while (!worker_.stopping()) {
      const LocalTime now = local_now();
      link_.read();
      link_.keep_up();
      LocalTime wake = std::min(now + kLookEvery, link_.next_wake());
      for (auto& [id, flow] : flows_) {
        flow.packets.advance(now);
        request_repairs(now, id, flow);
        wake = std::min(wake, next_on_grid(flow.packets.next_wake(), kWakeGrid));
      }
      lock_.advance(now);
      unwrapper_.advance(now);
      report_state();
      worker_.wait(std::min({wake, lock_.next_wake(), unwrapper_.next_wake()}), link_.descriptor(),
                   POLLIN);
    }
  }

 private:
  struct Flow {
    rist::ReceivedFlow packets;
    LocalTime began{};
    Address from;
    LocalTime heard{};
  };

  void on_packet(const ReceivedDatagram& datagram, const RtpPacket& packet) override {
    if (std::exchange(drops_, datagram.drops) != datagram.drops) worker_.warn(kHostDrops);
    const std::uint32_t id = packet.source & ~rist::kRepairBit;
    auto flow = flows_.find(id);
    if (flow == flows_.end()) {
      std::erase_if(flows_, [&](const auto& other) {
        return other.second.packets.empty() && other.second.heard + 1s < datagram.arrived;
      });
      if (flows_.size() == kMostFlows) {
        return worker_.warn(fmt::format("ignoring {}: the limit is {} flows",
                                        datagram.from.to_string(), kMostFlows));
      }
      // A flow is one sender, wherever it comes from.
      const auto deliver = [this, id](Chunk chunk) {
        lock_.add(Address::v4(id, 0), std::move(chunk));
      };
      flow =
          flows_.emplace(id, Flow{.packets{buffer_, tuning_, deliver}, .began = datagram.arrived})
              .first;
    }
    flow->second.from = datagram.from;
    flow->second.heard = datagram.arrived;
    flow->second.packets.add(datagram.arrived, datagram.doubt, packet);
  }

  rist::Report report_for(const RistLink::Peer* peer) override {
    const LocalTime now = local_now();
    const auto time = static_cast<std::uint64_t>(now.time_since_epoch().count());
    rist::Report report{.echo_request = rist::Report::Echo{link_.id(), time}};
    const auto flow =
        peer != nullptr ? flows_.find(peer->flow.value_or(peer->source)) : flows_.end();
    if (flow == flows_.end()) return report;
    rist::Report::Reception& reception =
        report.reception.emplace(flow->second.packets.take_reception());
    reception.flow = flow->first;
    reception.date_mark = peer->date_mark;
    if (peer->date_mark != 0) reception.since_date_mark = now - peer->date_mark_at;
    return report;
  }

  /// In the simple profile, a sender's reports come from another port than its packets.
  [[nodiscard]] const RistLink::Peer* sender_of(std::uint32_t id, const Flow& flow) const {
    const RistLink::Peer* best = nullptr;
    const auto rank = [&](const RistLink::Peer& peer) {
      return std::tuple(peer.address == flow.from, peer.source == id, peer.heard);
    };
    for (const auto& [address, peer] : link_.peers()) {
      if (address.ip != flow.from.ip && peer.source != id) continue;
      if (best == nullptr || rank(peer) > rank(*best)) best = &peer;
    }
    return best;
  }

  void request_repairs(LocalTime now, std::uint32_t id, Flow& flow) {
    const RistLink::Peer* sender = sender_of(id, flow);
    const auto round_trip = sender != nullptr ? sender->round_trip : std::nullopt;
    auto lacking = flow.packets.take_requests(now, round_trip);
    if (lacking.empty()) return;
    if (sender != nullptr) {
      link_.send(*sender, {.lacking = std::move(lacking), .flow = id});
    } else if (now - flow.began > kFirstReportWithin) {
      worker_.warn(fmt::format("{} sends no reports, so its losses cannot be repaired",
                               flow.from.to_string()));
    }
  }

  void report_state() {
    if (!link_.report_if_unanswered()) {
      worker_.report_working(link_.peers().empty() ? link_.describe() : "connected");
    }
    if (lock_.take_warning()) worker_.warn("ignoring a second sender while the first sends");
  }

  Duration buffer_;
  rist::Tuning tuning_;
  Worker& worker_;
  RistLink link_;
  std::uint32_t drops_ = 0;
  RtpUnwrapper unwrapper_;
  SenderLock lock_{[this](Chunk chunk) { unwrapper_.add(std::move(chunk)); }};
  std::map<std::uint32_t, Flow> flows_;
};

}  // namespace

void read_rist(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver) {
  RistReader reader(url, worker, deliver);
  raise_priority(Priority::kForwarding);
  reader.run();
}

}  // namespace lockstep::io
