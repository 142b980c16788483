#include "lab/real/rtp_merge.h"

#include <algorithm>

namespace lockstep::lab {
namespace {

constexpr size_t kHeaderBytes = 12;
/// A number further back than this begins a new count.
constexpr std::uint16_t kFurthestBack = 4000;

}  // namespace

ByteView rtp_payload(ByteView datagram) {
  return datagram.subspan(std::min(kHeaderBytes, datagram.size()));
}

RtpMerge::RtpMerge(std::function<void(TrueTime, ByteView)> on_payload,
                   std::function<void(TrueTime, std::uint16_t)> on_difference)
    : on_payload_(std::move(on_payload)), on_difference_(std::move(on_difference)) {}

void RtpMerge::add(TrueTime now, ByteView datagram) {
  if (datagram.size() < kHeaderBytes) return;
  const auto number = static_cast<std::uint16_t>((datagram[2] << 8U) | datagram[3]);
  auto place = held_.end();
  for (; place != held_.begin(); --place) {
    const auto behind = static_cast<std::uint16_t>(place[-1].number - number);
    if (behind > kFurthestBack) break;
    if (behind > 0) continue;
    if (!std::ranges::equal(place[-1].datagram, datagram)) on_difference_(now, number);
    return;
  }
  // A copy that comes after its number has gone is handed on too, where the checker finds it.
  held_.insert(place, {now, number, {datagram.begin(), datagram.end()}});
}

void RtpMerge::advance(TrueTime now) {
  for (; !held_.empty() && held_.front().arrived + kHold <= now; held_.pop_front()) {
    on_payload_(held_.front().arrived, rtp_payload(held_.front().datagram));
  }
}

}  // namespace lockstep::lab
