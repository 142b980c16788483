#include "os/rist/sent_flow.h"

#include <algorithm>
#include <set>
#include <utility>

#include "core/base/message.h"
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

/// It passes from one release to the next, so it can only grow.
struct SentFlow::HandedOver {
  std::optional<std::uint32_t> id;
  std::uint32_t packets = 0;
  std::uint32_t payload_bytes = 0;
  std::uint16_t next_sequence = 0;
  std::vector<Kept> kept;
  Origin origin;

  static auto fields(auto& self) {
    return std::tie(self.id, self.packets, self.payload_bytes, self.next_sequence, self.kept,
                    self.origin);
  }
};

Bytes SentFlow::hand_over() const {
  return encode_body(HandedOver{
      id_, packets_, payload_bytes_, next_sequence_, {kept_.begin(), kept_.end()}, origin_});
}

std::optional<SentFlow> SentFlow::take_over(ByteView handed_over) {
  std::optional<HandedOver> handed = decode_body<HandedOver>(handed_over);
  if (!handed || !handed->id) return std::nullopt;
  SentFlow flow(*handed->id, {});
  flow.origin_ = handed->origin;
  flow.packets_ = handed->packets;
  flow.payload_bytes_ = handed->payload_bytes;
  flow.next_sequence_ = handed->next_sequence;
  for (Kept& kept : handed->kept) {
    flow.kept_bytes_ += kept.packet.size();
    flow.kept_.push_back(std::move(kept));
  }
  flow.allowance_bytes_ = static_cast<double>(flow.kept_bytes_);
  return flow;
}

void SentFlow::advance(LocalTime now) {
  while (!kept_.empty() &&
         (kept_.size() > kMostKept || kept_.front().sent + buffer_ + kKeptBeyondBuffer < now)) {
    kept_bytes_ -= kept_.front().packet.size();
    kept_.pop_front();
  }
  if (tuning_.kbps && now > advanced_)
    allowance_bytes_ += *tuning_.kbps * to_ms(now - advanced_) / 8;
  advanced_ = now;
  const double most = kRepairsForEachPacket * static_cast<double>(kept_bytes_);
  allowance_bytes_ = std::clamp(allowance_bytes_, -most, most);
}

bool SentFlow::add(LocalTime now, LocalTime due, ByteView payload, const Send& send) {
  const io::RtpHeader header =
      io::rtp_header(next_sequence_, stamp_of(tuning_.goes_by_arrival ? now : due), id_);
  Bytes packet(header.size() + payload.size());
  std::ranges::copy(payload, std::ranges::copy(header, packet.begin()).out);
  if (!send(packet)) return false;
  ++next_sequence_;
  ++packets_;
  payload_bytes_ += payload.size();
  packet[kLastByteOfSource] |= kRepairBit;
  allowance_bytes_ +=
      (tuning_.kbps ? -1 : kRepairsForEachPacket) * static_cast<double>(packet.size());
  kept_bytes_ += packet.size();
  kept_.push_back({now, std::move(packet)});
  advance(now);
  return true;
}

bool SentFlow::may_repair(LocalTime now, const Asker& asker, const Kept& kept) const {
  if (kept.repairs == 0) return true;
  if (tuning_.most_retries && kept.repairs >= *tuning_.most_retries) return false;
  return kept.repairs < tuning_.free_retries ||
         now - kept.repaired >=
             tuning_.round_trips_between_repairs *
                 std::clamp(asker.round_trip, tuning_.least_round_trip, tuning_.most_round_trip);
}

std::pair<std::int64_t, std::int64_t> SentFlow::places_of(const Report::Run& run) const {
  const auto oldest = static_cast<std::uint16_t>(next_sequence_ - kept_.size());
  // A run may begin with packets that are no longer kept.
  std::int64_t place = static_cast<std::uint16_t>(run.first - oldest);
  if (place >= std::ssize(kept_)) place -= 65'536;
  return {std::max<std::int64_t>(place, 0), std::min(place + run.count, std::ssize(kept_))};
}

std::vector<LocalTime> SentFlow::sent_at(const std::vector<Report::Run>& packets) const {
  std::set<LocalTime> times;
  for (const Report::Run& run : packets) {
    for (auto [place, end] = places_of(run); place < end; ++place) times.insert(kept_[place].sent);
  }
  return {times.begin(), times.end()};
}

void SentFlow::repair(LocalTime now, const Asker& asker, const std::vector<Report::Run>& lacking,
                      const Send& send) {
  advance(now);
  for (const Report::Run& run : lacking) {
    for (auto [place, end] = places_of(run); place < end; ++place) {
      Kept& kept = kept_[place];
      if (std::exchange(kept.asker, asker.id) != asker.id) kept.repairs = 0;
      if (!may_repair(now, asker, kept)) continue;
      if (allowance_bytes_ <= 0 || !send(kept.packet)) return;
      allowance_bytes_ -= static_cast<double>(kept.packet.size());
      ++kept.repairs;
      kept.repaired = now;
    }
  }
}

}  // namespace lockstep::rist
