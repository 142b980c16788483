#include "lab/world/remuxer.h"

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/ts.h>

#include <algorithm>

#include "lab/world/encoder.h"

namespace lockstep::lab {
namespace {

/// As much as a DTS takes, which muxers differ on.
constexpr std::uint8_t kLongerHeader = 5;
constexpr std::uint8_t kFirstCounter = 5;

void append(Bytes& to, ByteView bytes) { std::ranges::copy(bytes, std::back_inserter(to)); }

}  // namespace

Remuxer::Remuxer(const FeedSpec& feed) : spec_(feed.second_muxer), main_pid_(main_pid_of(feed)) {}

Bytes Remuxer::remux(ByteView frame) {
  Bytes picture;
  Bytes tables;
  const Bytes others = std::exchange(held_, {});
  for (size_t at = 0; at < frame.size(); at += TS_SIZE) {
    const std::uint16_t pid = ts_get_pid(&frame[at]);
    if (pid == kPaddingPid) continue;
    Bytes& rest = is_table(&frame[at]) ? tables : held_;
    append(pid == main_pid_ ? picture : rest, frame.subspan(at, TS_SIZE));
  }
  Bytes muxed = spec_.repacks && !picture.empty() ? repack(picture) : picture;
  append(muxed, others);
  append(muxed, tables);
  for (size_t at = 0; at < muxed.size(); at += TS_SIZE) {
    std::uint8_t* packet = &muxed[at];
    const std::uint16_t pid = ts_get_pid(packet);
    if (pid != main_pid_ || spec_.repacks)
      ts_set_cc(packet, counters_.try_emplace(pid, kFirstCounter).first->second++);
    if (spec_.stamps_later != 0ms && !is_table(packet)) shift_stamps(packet);
  }
  return muxed;
}

Bytes Remuxer::repack(MutableBytes picture) {
  Bytes pes;
  for (size_t at = 0; at < picture.size(); at += TS_SIZE)
    append(pes, {ts_payload(&picture[at]), &picture[at] + TS_SIZE});
  const std::uint8_t header = pes_get_headerlength(pes.data());
  pes.insert(pes.begin() + PES_HEADER_SIZE_NOPTS + header, kLongerHeader, 0xff);
  pes[PES_HEADER_SIZE_NOPTS - 1] = header + kLongerHeader;
  if (const std::uint16_t length = pes_get_length(pes.data()); length > 0)
    pes_set_length(pes.data(), length + kLongerHeader);

  Bytes packets(picture.data(), ts_payload(picture.data()));
  ByteView rest = pes;
  const auto take = [&rest](size_t bytes) {
    return std::exchange(rest, rest.subspan(bytes)).first(bytes);
  };
  append(packets, take(TS_SIZE - packets.size()));
  Counters unused;
  while (!rest.empty()) {
    std::uint8_t* packet = add_packet(packets, ts_get_pid(picture.data()), unused);
    const size_t size = std::min<size_t>(rest.size(), TS_SIZE - TS_HEADER_SIZE);
    if (size < TS_SIZE - TS_HEADER_SIZE)
      ts_set_adaptation(packet, TS_SIZE - TS_HEADER_SIZE - 1 - size);
    std::ranges::copy(take(size), ts_payload(packet));
  }
  return packets;
}

void Remuxer::shift_stamps(std::uint8_t* packet) const {
  if (!ts_get_unitstart(packet)) return;
  const std::uint64_t shift = std::llround(to_seconds(spec_.stamps_later) * 90'000);
  if (ts_has_adaptation(packet) && ts_get_adaptation(packet) > 0 && tsaf_has_pcr(packet)) {
    tsaf_set_pcr(packet, (tsaf_get_pcr(packet) + shift) % kStampModulus);
    tsaf_set_pcrext(packet, 0);
  }
  std::uint8_t* pes = ts_payload(packet);
  if (pes_has_pts(pes)) pes_set_pts(pes, (pes_get_pts(pes) + shift) % kStampModulus);
}

}  // namespace lockstep::lab
