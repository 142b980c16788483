#include "os/io/rtp.h"

#include <utility>

#include "core/ts/aligner.h"

namespace lockstep::io {
namespace {

constexpr std::uint8_t kTransportStreamPayload = 33;
constexpr size_t kMostHeld = 1024;
/// A sequence number further back than this is a sender that started again.
constexpr int kMostBehind = 3000;
constexpr Duration kPause = 300ms;

}  // namespace

bool RtpPacket::carries_transport_stream() const {
  return payload.size() >= ts::kPacketBytes && payload[0] == ts::kSyncByte &&
         (payload_type == kTransportStreamPayload || payload.size() % ts::kPacketBytes == 0);
}

std::optional<RtpPacket> parse_rtp(ByteView datagram) {
  if (datagram.size() < sizeof(RtpHeader) || datagram[0] >> 6U != 2) return std::nullopt;
  // RTCP may share the port.
  if (datagram[1] >= 192 && datagram[1] <= 223) return std::nullopt;

  size_t start = sizeof(RtpHeader) + (size_t{4} * (datagram[0] & 0x0fU));
  if ((datagram[0] & 0x10U) != 0) {
    if (start + 4 > datagram.size()) return std::nullopt;
    start += 4 + (4 * ts::big_endian(datagram.subspan(start + 2, 2)));
  }
  const size_t padding = (datagram[0] & 0x20U) != 0 ? datagram.back() : 0;
  if (start + padding > datagram.size()) return std::nullopt;
  return RtpPacket{.payload_type = static_cast<std::uint8_t>(datagram[1] & 0x7fU),
                   .sequence = static_cast<std::uint16_t>(ts::big_endian(datagram.subspan(2, 2))),
                   .source = static_cast<std::uint32_t>(ts::big_endian(datagram.subspan(8, 4))),
                   .payload = datagram.subspan(start, datagram.size() - start - padding)};
}

RtpHeader rtp_header(std::uint16_t sequence, LocalTime time, std::uint32_t source) {
  RtpHeader header{0x80, kTransportStreamPayload};
  const auto put = [&header](size_t end, size_t size, std::uint64_t value) {
    for (size_t i = 1; i <= size; ++i, value >>= 8U) header[end - i] = value & 0xffU;
  };
  put(4, 2, sequence);
  put(8, 4, time.time_since_epoch() / 1us * 9 / 100);  // 90 kHz
  put(12, 4, source);
  return header;
}

void RtpUnwrapper::add(Chunk datagram) {
  const std::optional<RtpPacket> packet = parse_rtp(datagram.bytes);
  const bool was_rtp = is_rtp_;
  recognize(datagram, packet);
  if (datagram.restart || !is_rtp_) {
    release_all();
    source_.reset();
  }
  if (!is_rtp_) {
    last_arrival_ = datagram.arrived;
    datagram.restart |= was_rtp;
    datagram.may_hide_loss = true;
    deliver_(std::move(datagram));
  } else if (packet) {
    add_rtp(*packet, datagram);
  }
}

// Not for each datagram, since one that is cut in mid-packet can start with any bytes.
void RtpUnwrapper::recognize(const Chunk& datagram, const std::optional<RtpPacket>& packet) {
  undecided_ |= datagram.restart || datagram.arrived - last_arrival_ > kPause;
  if (!undecided_) return;
  const bool is_rtp = packet && packet->carries_transport_stream();
  const bool is_raw =
      datagram.bytes.size() >= ts::kPacketBytes && ts::could_be_transport_stream(datagram.bytes);
  // RTCP and junk show nothing.
  undecided_ = !is_rtp && !is_raw;
  if (!undecided_ || datagram.restart) is_rtp_ = is_rtp;
}

void RtpUnwrapper::add_rtp(const RtpPacket& packet, const Chunk& datagram) {
  auto ahead = static_cast<std::int16_t>(packet.sequence - static_cast<std::uint16_t>(expected_));
  const bool after_pause = datagram.arrived - last_arrival_ > kPause;
  const bool is_same_source = packet.source == source_;
  const bool restart = !is_same_source || ahead < (after_pause ? 0 : -kMostBehind);
  if (restart) {
    release_all();
    source_ = packet.source;
    expected_ = packet.sequence;
    ahead = 0;
  }
  if (ahead < 0) return;
  last_arrival_ = datagram.arrived;
  // An outage of over half the sequence numbers also looks like a new count.
  held_.try_emplace(expected_ + ahead, Chunk{.arrived = datagram.arrived,
                                             .doubt = datagram.doubt,
                                             .bytes{packet.payload.begin(), packet.payload.end()},
                                             .restart = restart,
                                             .under_way = datagram.under_way || is_same_source});
  if (ahead == 0 || held_.size() > kMostHeld) release_run();
  advance(datagram.arrived);
}

void RtpUnwrapper::release_run() {
  do {
    auto node = held_.extract(held_.begin());
    node.mapped().after_loss = node.key() != expected_;
    expected_ = node.key() + 1;
    deliver_(std::move(node.mapped()));
  } while (held_.contains(expected_));
}

void RtpUnwrapper::release_all() {
  while (!held_.empty()) release_run();
}

void RtpUnwrapper::advance(LocalTime now) {
  while (!held_.empty() && now >= next_wake()) release_run();
}

LocalTime RtpUnwrapper::next_wake() const {
  return held_.empty() ? kNever : held_.begin()->second.arrived + kPatience;
}

}  // namespace lockstep::io
