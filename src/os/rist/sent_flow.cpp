#include "os/rist/sent_flow.h"

#include <algorithm>

#include "core/input/rtp.h"

namespace lockstep::rist {
namespace {

/// A request takes a round trip, and the receiver's buffer may be longer than we were told.
constexpr Duration kKeptBeyondBuffer = 1s;
/// Beyond this, a sequence number no longer names one packet.
constexpr size_t kMostKept = 65'535;
/// Enough for a path that loses two packets in three.
constexpr double kRepairsForEachPacket = 2;
constexpr size_t kLastByteOfSource = 11;

}  // namespace

void SentFlow::advance(LocalTime now) {
  while (!kept_.empty() &&
         (kept_.size() > kMostKept || kept_.front().sent + buffer_ + kKeptBeyondBuffer < now)) {
    kept_bytes_ -= kept_.front().packet.size();
    kept_.pop_front();
  }
  if (kbps_ && now > advanced_) allowance_bytes_ += *kbps_ * to_ms(now - advanced_) / 8;
  advanced_ = now;
  const double most = kRepairsForEachPacket * static_cast<double>(kept_bytes_);
  allowance_bytes_ = std::clamp(allowance_bytes_, -most, most);
}

bool SentFlow::add(LocalTime now, LocalTime due, ByteView payload, const Send& send) {
  const io::RtpHeader header = io::rtp_header(next_sequence_, stamp_of(due), id_);
  Bytes packet(header.size() + payload.size());
  std::ranges::copy(payload, std::ranges::copy(header, packet.begin()).out);
  if (!send(packet)) return false;
  ++next_sequence_;
  packet[kLastByteOfSource] |= kRepairBit;
  allowance_bytes_ += (kbps_ ? -1 : kRepairsForEachPacket) * static_cast<double>(packet.size());
  kept_bytes_ += packet.size();
  kept_.push_back({now, std::move(packet)});
  advance(now);
  return true;
}

void SentFlow::repair(LocalTime now, const std::vector<Report::Run>& lacking, const Send& send) {
  advance(now);
  const auto oldest = static_cast<std::uint16_t>(next_sequence_ - kept_.size());
  for (const Report::Run& run : lacking) {
    // A run may begin with packets that are no longer kept.
    std::int64_t place = static_cast<std::uint16_t>(run.first - oldest);
    if (place >= std::ssize(kept_)) place -= 65'536;
    const std::int64_t end = std::min(place + run.count, std::ssize(kept_));
    for (place = std::max<std::int64_t>(place, 0); place < end; ++place) {
      const Bytes& packet = kept_[place].packet;
      if (allowance_bytes_ <= 0 || !send(packet)) return;
      allowance_bytes_ -= static_cast<double>(packet.size());
    }
  }
}

}  // namespace lockstep::rist
