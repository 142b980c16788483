#include "core/marks/codec_headers.h"

#include <algorithm>
#include <array>
#include <utility>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// Headers come before the picture, with at most an encoder's remarks ahead of them.
constexpr size_t kMostBytesRead = 4096;
constexpr std::array<std::uint8_t, 3> kStartCode{0, 0, 1};

/// The front of the video PES packet with which a frame starts.
struct Front {
  Bytes pes_header;
  Bytes data;
  /// The PES packet ends with `data`, as its stuffing shows.
  bool is_whole = false;
};

Front front_of(ByteView frame, ts::Pid pid) {
  Front front;
  front.data.reserve(kMostBytesRead + ts::kPacketBytes);
  for (; frame.size() >= ts::kPacketBytes && front.data.size() < kMostBytesRead;
       frame = frame.subspan(ts::kPacketBytes)) {
    const ts::Packet packet(frame);
    ByteView data = packet.payload();
    if (front.pes_header.empty()) {
      const std::optional<ts::PesStart> start = ts::pes_start(packet);
      if (!start || packet.pid() != pid || start->data.empty()) break;
      Writer(front.pes_header).raw(data.first(data.size() - start->data.size()));
      data = start->data;
    }
    if (packet.pid() != pid || data.empty()) continue;
    Writer(front.data).raw(data);
    front.is_whole = packet.padded();
  }
  return front;
}

/// It looks for a start code's last byte, as the C library does that many bytes at a time.
ByteView from_next_unit(ByteView bytes) {
  const std::string_view text = text_of(bytes);
  for (size_t at = text.find('\1', 2); at != std::string_view::npos; at = text.find('\1', at + 1)) {
    if (bytes[at - 1] == 0 && bytes[at - 2] == 0) return bytes.subspan(at - 2);
  }
  return {};
}

std::map<unsigned, Bytes> parameter_sets(const Front& front, ts::VideoCodec codec) {
  std::map<unsigned, Bytes> sets;
  for (ByteView rest = from_next_unit(front.data); rest.size() > kStartCode.size();) {
    const ByteView after = from_next_unit(rest.subspan(kStartCode.size()));
    // A unit that runs past what was read is not whole.
    if (after.empty() && !front.is_whole) break;
    const std::uint8_t head = rest[kStartCode.size()];
    const bool is_h264 = codec == ts::VideoCodec::kH264;
    const unsigned type = is_h264 ? head & 0x1fU : (head >> 1U) & 0x3fU;
    if (is_h264 ? type == 7 || type == 8 : type >= 32 && type <= 34) {
      // A parameter set's start code has a fourth byte.
      sets[type].push_back(0);
      Writer(sets[type]).raw(rest.first(rest.size() - after.size()));
    }
    rest = after;
  }
  return sets;
}

/// Their counters lead up to that of `next`. The first is flagged, since after the end of the
/// segment before it is out of step.
Bytes packets_before(const ts::Packet& next, ByteView pes) {
  constexpr size_t kMostPayload = ts::kPacketBytes - 6;
  Bytes packets;
  for (size_t left = (pes.size() + kMostPayload - 1) / kMostPayload; left > 0; --left) {
    const bool first = packets.empty();
    const ByteView payload = pes.first(std::min(pes.size(), kMostPayload));
    pes = pes.subspan(payload.size());
    const size_t stuffing = kMostPayload - payload.size();
    packets.push_back(ts::kSyncByte);
    packets.push_back((first ? 0x40U : 0U) | (next.pid() >> 8U));
    packets.push_back(next.pid() & 0xffU);
    packets.push_back(0x30U | ((next.counter() - left) & 0x0fU));
    packets.push_back(1 + stuffing);
    packets.push_back(first ? 0x80U : 0U);
    packets.insert(packets.end(), stuffing, 0xff);
    Writer(packets).raw(payload);
  }
  return packets;
}

}  // namespace

Bytes CodecHeaders::add(ByteView frame, bool keyframe, const ts::Stream& video) {
  if (std::exchange(video_, video) != video) newest_.clear();
  const std::optional<ts::VideoCodec> codec = video.video_codec();
  if (codec != ts::VideoCodec::kH264 && codec != ts::VideoCodec::kHevc) return {};
  Front front = front_of(frame, video.pid);
  const std::map<unsigned, Bytes> own = parameter_sets(front, *codec);
  for (const auto& [type, units] : own) newest_[type] = units;
  if (!keyframe || front.pes_header.empty() || own.size() == newest_.size()) return {};

  // The picture's own PES header gives them its time stamps. Video may leave the length open.
  Bytes pes = std::move(front.pes_header);
  pes[4] = pes[5] = 0;
  for (const auto& [type, units] : newest_) Writer(pes).raw(units);
  return packets_before(ts::Packet(frame), pes);
}

}  // namespace lockstep
