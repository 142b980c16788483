#include "core/input/rtp_unwrapper.h"

#include <algorithm>
#include <utility>

#include "core/ts/aligner.h"

namespace lockstep::io {
namespace {

constexpr size_t kMostHeld = 1024;
constexpr size_t kMostRivals = 4096;
/// How far a sender's first packets may be out of order.
constexpr std::int64_t kMostReordered = 64;
constexpr Duration kPause = 300ms;
/// Longer than the pause between two frames.
constexpr Duration kSilenceToYield = 100ms;

}  // namespace

void RtpUnwrapper::add(Chunk datagram) {
  const std::optional<RtpPacket> packet = parse_rtp(datagram.bytes);
  // A sender that opens with a packet which has passed is a slower way of the last one's.
  if (datagram.join == Join::kNewSender && is_rtp_ && packet &&
      recent_.is_copy(datagram.arrived, *packet))
    return;
  const bool was_rtp = is_rtp_;
  recognize(datagram, packet);
  if (datagram.join == Join::kNewSender) recent_ = RecentPackets(kMemory);
  if (datagram.join == Join::kNewSender || !is_rtp_) {
    release_all();
    source_.reset();
    rivals_.clear();
  }
  if (!is_rtp_) {
    last_arrival_ = datagram.arrived;
    if (was_rtp) datagram.join = Join::kNewSender;
    deliver_(std::move(datagram));
  } else if (packet && packet->payload_type == payload_type_ &&
             !recent_.is_copy(datagram.arrived, *packet)) {
    add_numbered({packet->source,
                  packet->sequence,
                  {.arrived = datagram.arrived,
                   .doubt = datagram.doubt,
                   .bytes{packet->payload.begin(), packet->payload.end()},
                   .under_way = datagram.under_way,
                   .was_ignored = datagram.was_ignored}});
    advance(datagram.arrived);
  }
}

// Not for each datagram, since one that is cut in mid-packet can start with any bytes.
void RtpUnwrapper::recognize(const Chunk& datagram, const std::optional<RtpPacket>& packet) {
  const bool is_first = datagram.join == Join::kNewSender;
  undecided_ |= is_first || datagram.arrived - last_arrival_ > kPause;
  if (!undecided_) return;
  const bool is_rtp = packet && packet->carries_transport_stream();
  const bool is_raw =
      datagram.bytes.size() >= ts::kPacketBytes && ts::could_be_transport_stream(datagram.bytes);
  // RTCP and junk show nothing.
  undecided_ = !is_rtp && !is_raw;
  if (!undecided_ || is_first) is_rtp_ = is_rtp;
  if (is_rtp) payload_type_ = packet->payload_type;
}

void RtpUnwrapper::add_numbered(Numbered packet) {
  if (!source_) start_count(packet, Join::kNewSender);
  const Fit fit = fit_of(packet);
  if (fit == Fit::kOld) return;
  if (fit == Fit::kRival) {
    if (rivals_.size() < kMostRivals) rivals_.push_back(std::move(packet));
    return;
  }
  rivals_.clear();
  if (fit == Fit::kNewCount) start_count(packet, Join::kRenumbered);
  const std::int64_t ahead = ahead_of(packet);
  last_arrival_ = packet.chunk.arrived;
  held_.try_emplace(expected_ + ahead, std::move(packet.chunk));
  if (ahead == 0 || held_.size() > kMostHeld) release_run();
}

std::int64_t RtpUnwrapper::ahead_of(const Numbered& packet) const {
  return static_cast<std::int16_t>(packet.sequence - static_cast<std::uint16_t>(expected_));
}

RtpUnwrapper::Fit RtpUnwrapper::fit_of(const Numbered& packet) const {
  if (packet.source != source_) return Fit::kRival;
  const LocalTime now = packet.chunk.arrived;
  const std::int64_t ahead = ahead_of(packet);
  if (ahead < 0 && -ahead <= std::ssize(passed_) && now < passed_.end()[ahead].arrived + kMemory)
    return passed_.end()[ahead].came ? Fit::kNewCount : Fit::kOld;
  // An outage of over half the numbers goes back too.
  if (now - last_arrival_ > kPause) return ahead < 0 ? Fit::kNewCount : Fit::kInCount;
  if (ahead < 0) return -ahead > kMostReordered ? Fit::kRival : Fit::kOld;
  // Without a pause, more than a second's worth cannot have been lost.
  const auto recent =
      passed_.end() - std::ranges::lower_bound(passed_, now - 1s, {}, &Passed::arrived);
  const std::int64_t furthest = held_.empty() ? 0 : held_.rbegin()->first - expected_;
  return ahead - furthest > recent + std::int64_t{kMostHeld} ? Fit::kRival : Fit::kInCount;
}

void RtpUnwrapper::start_count(Numbered& first, Join join) {
  release_all();
  source_ = first.source;
  expected_ = first.sequence;
  passed_.clear();
  first.chunk.join = join;
}

void RtpUnwrapper::release_run() {
  do {
    auto node = held_.extract(held_.begin());
    Chunk& chunk = node.mapped();
    chunk.lost = node.key() - expected_;
    expected_ = node.key() + 1;
    passed_.resize(passed_.size() + chunk.lost, {.arrived = chunk.arrived});
    passed_.push_back({.arrived = chunk.arrived, .came = true});
    while (passed_.size() > RecentPackets::kMost ||
           passed_.front().arrived < chunk.arrived - kMemory) {
      passed_.pop_front();
    }
    deliver_(std::move(chunk));
  } while (held_.contains(expected_));
}

void RtpUnwrapper::release_all() {
  while (!held_.empty()) release_run();
}

void RtpUnwrapper::advance(LocalTime now) {
  while (now >= next_wake()) {
    if (!held_.empty()) {
      release_run();
      continue;
    }
    std::vector<Numbered> rivals = std::exchange(rivals_, {});
    start_count(rivals.front(), Join::kRenumbered);
    for (Numbered& packet : rivals) add_numbered(std::move(packet));
  }
}

LocalTime RtpUnwrapper::next_wake() const {
  if (!held_.empty()) return held_.begin()->second.arrived + kPatience;
  return rivals_.empty() ? kNever : last_arrival_ + kSilenceToYield;
}

}  // namespace lockstep::io
